// Package keyring derives all of a cluster's credentials from one secret.
// Machines that share the secret agree on every token and on the certificate
// authority without exchanging a byte.
package keyring

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/text"
)

// minSecret is the fewest characters in a secret.
const minSecret = 32

// NewSecret returns a random secret, as a line of text.
func NewSecret() []byte { return []byte(rand.Text() + rand.Text() + "\n") }

// ReadSecret reads a secret from a file that is open only to its owner, and perhaps to one of the process's
// own groups. That is how an orchestrator gives a container its volumes and secrets, anew at each mount.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 || mode&0o070 != 0 && !isOwnGroup(int(info.Sys().(*syscall.Stat_t).Gid)) {
		return nil, fmt.Errorf("others may read the secret in %s: chmod 600 it, or give it mode 440 and one of this process's groups", path)
	}
	secret, err := text.ReadFile(path)
	if err == nil && len(strings.TrimSpace(string(secret))) < minSecret {
		err = fmt.Errorf("the secret in %s is shorter than %d characters", path, minSecret)
	}
	return secret, err
}

func isOwnGroup(gid int) bool {
	further, _ := os.Getgroups()
	return gid == os.Getegid() || slices.Contains(further, gid)
}

// A Keyring makes credentials. The same secret always makes the same bytes.
type Keyring struct {
	secret []byte
	ca     *x509.Certificate // nil without TLS
	caKey  *ecdsa.PrivateKey
	caPEM  string
}

// New returns the keyring of a secret.
func New(secret []byte, tls bool) *Keyring {
	k := &Keyring{secret: []byte(strings.TrimSpace(string(secret)))}
	if tls {
		k.caKey = k.key("authority")
		template := k.template("authority")
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		der := must(x509.CreateCertificate(nil, template, template, &k.caKey.PublicKey, k.caKey))
		k.ca, k.caPEM = must(x509.ParseCertificate(der)), encode("CERTIFICATE", der)
	}
	return k
}

// Read returns the keyring of the secret in a file, for a command that works on a cluster from inside.
func Read(path string, tls bool) (*Keyring, error) {
	secret, err := ReadSecret(path)
	if err != nil {
		return nil, fmt.Errorf("run this on one of the cluster's machines, as the user of `mayfly up`: %w", err)
	}
	return New(secret, tls), nil
}

// CA returns the authority's certificate as PEM, or "" without TLS.
func (k *Keyring) CA() string { return k.caPEM }

// Link returns the server's side of one of the cluster's own links. Its
// certificate names the link and not a host, so the servers of one link can
// stand in for each other and cannot pose as those of another.
func (k *Keyring) Link(name string) auth.Security {
	host := name + ".mayfly.internal"
	s := k.Public(hex.EncodeToString(k.derive("token "+name)), host)
	if s.Own = true; k.ca != nil {
		s.Name = host
	}
	return s
}

// Public returns the server's side of a port that outsiders reach, as one of
// hosts, with a token that they chose.
func (k *Keyring) Public(token string, hosts ...string) auth.Security {
	s := auth.Security{Token: token}
	if k.ca == nil {
		return s
	}
	name := strings.Join(hosts, " ")
	key, template := k.key("server "+name), k.template(name)
	template.Subject.CommonName = hosts[0]
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	s.CA = k.caPEM
	s.Cert = encode("CERTIFICATE", must(x509.CreateCertificate(nil, template, k.ca, &key.PublicKey, k.caKey)))
	s.Key = encode("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(key)))
	return s
}

// template returns a certificate that never expires: it is made afresh from the
// secret at every start, so only a new secret can revoke it, and a machine with
// a wrong clock must still be let in.
func (k *Keyring) template(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          new(big.Int).SetBytes(k.derive("serial " + name)[:16]),
		Subject:               pkix.Name{Organization: []string{"Mayfly"}, CommonName: name},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

func (k *Keyring) key(purpose string) *ecdsa.PrivateKey {
	for ; ; purpose += "'" { // one string in four billion is not a scalar
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), k.derive("key "+purpose)); err == nil {
			return key
		}
	}
}

func (k *Keyring) derive(purpose string) []byte {
	return must(hkdf.Key(sha256.New, k.secret, nil, "mayfly 1 "+purpose, 32))
}

func encode(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// must is for calls that fail only on a malformed template or key.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
