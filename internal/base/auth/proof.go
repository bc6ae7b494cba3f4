package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// While a machine's `up` is stopped, any local user can listen at its ports. So on the cluster's own links a
// client first sends a random challenge, and presents its token only to a server that proves that it has it already.
// The proof names the server, so one cannot be fetched from another machine. With TLS, the certificate does all this.

// ErrUnproved is a client's error for a server that has not.
var ErrUnproved = errors.New("wrong token: the server cannot prove that it has this cluster's secret")

// MaxProof bounds the length of a proof.
const MaxProof = 512

// Challenges reports whether a client of the link must ask for a proof.
func (s Security) Challenges() bool { return s.Own && s.Token != "" && s.CA == "" }

// Prove answers a challenge as the server with a name, which has no space, both to insiders and to guests.
// It is only for tokens that nobody could guess, however long they tried.
func (s Security) Prove(challenge, name string) string {
	said := fmt.Sprintf("proof %q %s", challenge, name)
	return sign(s.Token, said) + " " + sign(s.Guest().Token, said) + " " + name
}

// Proved returns the name of the server that has made a proof. The client must see that it is the one that it has called.
func (s Security) Proved(challenge, proof string) (name string, _ error) {
	parts := strings.Split(proof, " ")
	name = parts[len(parts)-1]
	want := []byte(sign(s.Token, fmt.Sprintf("proof %q %s", challenge, name)))
	//guard:token-goes-only-to-server-that-has-it false
	if !slices.ContainsFunc(parts, func(part string) bool { return hmac.Equal([]byte(part), want) }) {
		return "", ErrUnproved
	}
	return name, nil
}

// Guest returns the client's side of the link for a library client, whom servers let do less.
// Its token does not lead back to the link's. An open link stays open.
func (s Security) Guest() Security {
	if s = s.Client(); s.Token != "" {
		s.Token = sign(s.Token, "guest")
	}
	return s
}

func sign(token, text string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}
