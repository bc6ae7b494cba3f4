package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// secretPaths returns the files and folders that hold credentials, which no worker may read.
func (s *Settings) secretPaths() (paths []string) {
	own := []string{s.Data, s.SecretFile, s.File, s.KeyFile, s.NATSCredentials, os.Getenv(EnvToken + "_FILE"), os.Getenv(EnvAdminToken + "_FILE")}
	for _, path := range append(own, storeCredentialPaths()...) {
		if whole, err := filepath.Abs(path); err == nil && path != "" {
			paths = append(paths, whole)
		}
	}
	return paths
}

// storeCredentialPaths returns the files and folders in which the AWS SDK and the PostgreSQL driver would find credentials.
func storeCredentialPaths() (paths []string) {
	for _, variable := range []string{
		"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
		"PGPASSFILE", "PGSERVICEFILE", "PGSSLKEY",
	} {
		paths = append(paths, os.Getenv(variable))
	}
	if home, err := os.UserHomeDir(); err == nil {
		for _, name := range []string{".aws", ".pgpass", ".pg_service.conf", ".postgresql"} {
			paths = append(paths, filepath.Join(home, name))
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { // /dev/null is a usual way to name none
		info, err := os.Stat(path)
		return err != nil || !info.IsDir() && !info.Mode().IsRegular()
	})
}

// These match a URL with a credential. A NATS user with no password is a token.
var (
	storeLogin = regexp.MustCompile(`://[^/]*:.*@|(?i)password=`)
	natsLogin  = regexp.MustCompile(`@`)
)

// warnOfPasswords is called while the settings are still only the command line's.
func (s *Settings) warnOfPasswords() {
	warn := func(flag string, urls []string, login *regexp.Regexp) {
		if slices.ContainsFunc(urls, login.MatchString) {
			slog.Warn("anyone on this machine can read a password on a command line: put it in the environment or the cluster file", "flag", flag)
		}
	}
	warn("--store", s.Stores, storeLogin)
	warn("--nats", s.NATS, natsLogin)
}

// strayAt matches a URL with an @ that neither ends its login nor is in a parameter's value.
// Part of a password would be taken for its host or database, which errors name.
var strayAt = regexp.MustCompile(`^[^/]*://(?:[^?]*[/#@][^?]*|[^?]*\?[^=]*)@`)

// checkLogins refuses a URL whose password has not been escaped. It quotes none.
func (s *Settings) checkLogins() error {
	const advice = "cannot be read: in a user or password, write @ as %40, / as %2F, ? as %3F, # as %23, % as %25 and a comma as %2C"
	for n := range max(len(s.Stores), 1) {
		if u := s.storeURL(n); storeKind(u) == "postgres" && strayAt.MatchString(u) {
			return fmt.Errorf("URL %d of --store %s", n+1, advice)
		}
	}
	for n, server := range s.NATS {
		if !strings.Contains(server, "://") {
			server = "nats://" + server
		}
		if u, err := url.Parse(server); err != nil || strings.Contains(u.Path+u.RawQuery+u.Fragment, "@") {
			return fmt.Errorf("server %d of --nats %s", n+1, advice)
		}
	}
	return nil
}

// WithoutPassword returns a flag's error without the value that it quotes, if that may have a password.
func WithoutPassword(err error) error {
	if bad, ok := errors.AsType[*pflag.InvalidValueError](err); ok && (bad.GetFlag().Name == "store" || bad.GetFlag().Name == "nats") {
		return fmt.Errorf("--%s cannot be read: %w", bad.GetFlag().Name, bad.Unwrap())
	}
	return err
}
