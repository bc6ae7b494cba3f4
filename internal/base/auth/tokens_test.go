package auth

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func fromFile(t *testing.T, lines string) (Security, error) {
	file := filepath.Join(t.TempDir(), "tokens")
	if err := os.WriteFile(file, []byte(lines), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TOKEN_FILE", file)
	return FromEnv("TOKEN")
}

func TestRightsAreReadAsPeopleSaveAndTypeThem(t *testing.T) {
	const plain = "name=shop allow=sell,log:route-1 token=s3cr/et==\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("# tokens\r\n" + plain)
	for _, lines := range []string{
		plain, wide, plain + plain,
		"\ufeff# tokens\r\n\r\n  name=shop allow=sell,log:route-1 token=s3cr/et== \r\n\r\n",
		"Token = s3cr/et==\tName = shop\tAllow = Sell, log:route-1",
		"name=\"shop\"\u00a0allow='sell , log:route-1' token=\"s3cr/et==\" # until May",
	} {
		s, err := fromFile(t, lines)
		g := s.Gate().Admit("s3cr/et==")
		if err != nil || s.Token != "s3cr/et==" || g.Name != "shop" || !g.Allows(Seats, "any") || !g.Allows(Log, "route-1") ||
			g.Allows(Log, "route-10") || g.Has(Schedule) || g.Has("") || s.Admits(strings.TrimSpace(plain)) {
			t.Errorf("%q gives %+v: %v", lines, g, err)
		}
	}
}

func TestABadTokenFileIsRefusedAndNotQuoted(t *testing.T) {
	for _, line := range []string{
		"sesame monitor", "sesame # for Prometheus", "Tokens of May", "sesame allow=monitor", "name=p token=sesame", "name=p allow=monitor",
		"name=p allow=monitor token=", "name=p\nallow=monitor\ntoken=sesame", "name=p,allow=monitor,token=sesame", "name: p", `{"token":"sesame"}`,
		"name=p allow=monitor,token=sesame", "name=p allow=sesame token=x", "name=p allow=log, token=sesame", "name=p allow=log allow=all token=sesame",
		"name=p allow=log token=open sesame", "name=p allow=log token=“sesame”", "name=sesame allow=log token=sesame", "name=p allow=log token=first-one",
		"name=p allow=log: token=sesame", "name=p allow=log:a*b token=sesame", "name=p allow=log:a/* token=sesame", "name=p allow=admin:route-1 token=sesame",
		"name=p allow=stream-read:/v1/stream/a/* token=sesame", "name=p allow=stream-read:%zz token=sesame", "sesame\rother", "s\x00e\x00",
	} {
		if _, err := fromFile(t, "# tokens\n\nname=a allow=all token=first-one\n"+line); err == nil {
			t.Errorf("%q is accepted", line)
		} else if !strings.Contains(err.Error(), "TOKEN_FILE: line 4") || strings.Contains(err.Error(), "sesame") {
			t.Errorf("%q: %v", line, err)
		}
	}
	if _, err := fromFile(t, "name=p,allow=monitor,token=sesame"); err == nil {
		t.Error("a mistyped grant is accepted as a file's only token")
	}
}

func TestAPrefixCoversOnlyWhatIsUnderIt(t *testing.T) {
	g := Security{Token: "t", Tokens: "name=n allow=stream-read:a/,stream-read:b%2Cc*,stream-read:d token=t"}.Gate().Admit("t")
	for name, want := range map[string][2]bool{"a/x": {true, true}, "b,cd": {true, true}, "d": {true, false}, "a": {}, "ab": {}, "d/x": {}, "": {}} {
		if got := [2]bool{g.Allows(StreamRead, name), g.AllowsUnder(StreamRead, name)}; got != want || g.Allows(StreamWrite, name) {
			t.Errorf("%q, and all under it: %v, want %v", name, got, want)
		}
	}
}

func TestAReloadRevokesOnlyWhatHasChanged(t *testing.T) {
	kept, gone, added := strings.Repeat("1", 64), strings.Repeat("2", 64), strings.Repeat("3", 64)
	l, _ := reloadTokens(new(tokenList), []byte(kept+"\n"+gone+"\nname=n allow=log token=narrowed"))
	watches := map[string]context.Context{}
	for _, token := range l.tokens {
		ctx, cancel := l.grants[digestOf(token)].Bound(t.Context())
		defer cancel()
		watches[token] = ctx
	}
	if _, err := reloadTokens(l, []byte("other\nname=n")); err == nil {
		t.Error("a bad file is accepted")
	}
	reloadTokens(l, []byte(added+"\n"+kept+"\nname=n allow=log:r token=narrowed"))
	for token, watch := range watches {
		if ended := l.grants[digestOf(token)].life.Err() != nil; ended != (token != kept) {
			t.Errorf("%s has ended: %t", token, ended)
		} else if ended {
			<-watch.Done()
		}
	}
}

func BenchmarkAdmit(b *testing.B) {
	token := strings.Repeat("x", 64)
	gate := Security{Token: token, Tokens: "other\nname=shop allow=log,sell token=" + token}.Gate()
	b.ReportAllocs()
	for b.Loop() {
		if !gate.Admit(token).Allows(Sell, "route-1") {
			b.Fatal("refused")
		}
	}
}

func TestRemovingALineRevokesItsTokenWhateverItsNeighbours(t *testing.T) {
	short, gone, bare := strings.Repeat("a1", 16), strings.Repeat("b2", 32), strings.Repeat("c3", 32)
	first := "name=a allow=seats token=" + short + "\n"
	last, err := reloadTokens(new(tokenList), []byte(first+"name=b allow=seats token="+gone+"\n"+bare))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := reloadTokens(last, []byte(first+gone+"\n"+bare)); err == nil {
		t.Error("a secret that has lost the start of its line has gained every right")
	}
	if l, err := reloadTokens(last, []byte(first+bare)); err != nil || !slices.Equal(l.tokens, []string{short, bare}) {
		t.Errorf("the token is not revoked: %v", err)
	}
}
