// Package advice tells the user of a command what to do when it cannot call a gateway.
package advice

import (
	"crypto/x509"
	"errors"
	"fmt"
	"syscall"
)

// Token is for a call that was refused with 401.
const Token = "Set MAYFLY_TOKEN to the token that the cluster was started with."

// With adds advice to an error, if there is any.
func With(err error, advice string) error {
	if advice == "" {
		return err
	}
	return fmt.Errorf("%w\n%s", err, advice)
}

// Unreached returns the advice for a call that reached no gateway, or "".
func Unreached(err error) string {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return "Start a cluster with 'mayfly up', or say where one is with --gateway or MAYFLY_GATEWAY"
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return "Set SSL_CERT_FILE to the ca.pem in the cluster's data folder."
	}
	return ""
}
