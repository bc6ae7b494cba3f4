package keyring

import (
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Machines are upgraded one at a time, and clients keep their ca.pem.
func TestFormatOfCredentials(t *testing.T) {
	g := golden.Open(t, "credentials")
	k := New([]byte("a secret that only this test has ever had\n"), true)
	var derived golden.Table
	for _, name := range []string{"store", "mail", "control"} {
		derived.Add(name, k.Link(name).Token, k.Link(name).Name)
	}
	derived.Add("the authority", k.ca.Subject, hex.EncodeToString(golden.Must(k.caKey.PublicKey.Bytes())))
	g.Pin("what a secret gives", derived.Bytes())

	// Another version of Go may lay a certificate out otherwise. They need only be trusted.
	oldCA := g.Recall("ca.pem", func() []byte { return []byte(k.CA()) })
	oldServer := g.Recall("a shard's certificate", func() []byte { return []byte(k.Link("store").Cert) })
	wantTrust(t, oldCA, []byte(k.Link("store").Cert))
	wantTrust(t, []byte(k.CA()), oldServer)
}

func wantTrust(t *testing.T, ca, server []byte) {
	t.Helper()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	block, _ := pem.Decode(server)
	if _, err := golden.Must(x509.ParseCertificate(block.Bytes)).Verify(x509.VerifyOptions{Roots: roots, DNSName: "store.mayfly.internal"}); err != nil {
		t.Error(err)
	}
}
