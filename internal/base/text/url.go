package text

import (
	"fmt"
	"net/url"
	"strings"
)

// GatewayURL returns the URL of a gateway as it was given, without a slash at its end. A bare host:port means plain HTTP.
func GatewayURL(given string) (string, error) {
	if given = Trim(given); !strings.Contains(given, "://") {
		given = "http://" + given
	}
	if u, err := url.Parse(given); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return "", fmt.Errorf("gateway %q is not an http or https URL", given)
	}
	return strings.TrimSuffix(given, "/"), nil
}
