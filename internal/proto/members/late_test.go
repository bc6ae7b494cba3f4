package members

import (
	"testing"
	"time"
)

func fiveSeedsAnd(more ...Spec) List {
	var specs []Spec
	for _, host := range []string{"a", "b", "c", "d", "e"} {
		specs = append(specs, Spec{Host: host, Roles: Roles{1, 1, 1, 1, 1}})
	}
	return First(append(specs, more...), nil)
}

// Bug K152.
func TestAnEditThatComesAfterItWasUndoneChangesNoSetting(t *testing.T) {
	for _, name := range []string{MoveAfter, IdleAfter, TrustDisksAfter} {
		l := fiveSeedsAnd()
		edit := func(hosts string, value, want time.Duration) {
			t.Helper()
			for _, host := range hosts {
				l.Hear(string(host), map[string]Word{name: {Value: value, Source: FromFile}})
				if l.ForgetWords(); l.Settings[name].Value != want {
					t.Fatalf("after %c, %s is %v", host, name, l.Settings[name].Value)
				}
			}
		}
		edit("abcde", 0, 0)
		edit("abcd", time.Minute, time.Minute)
		edit("abcd", 0, 0)
		edit("e", time.Minute, 0)
		edit("e", 0, 0)
		edit("e", time.Minute, time.Minute) // it has caught up, so this one is new
	}
}

// Bug K153.
func TestALateEditDrainsNoMachineThatHasJoinedAgain(t *testing.T) {
	front := Spec{Host: "f", Roles: Roles{Gateways: 1}}
	l := fiveSeedsAnd(front)
	l.Drop("f", "a")
	if l.Remove("f"); l.Has("f") {
		t.Fatal("it has not left")
	}
	if err := l.Admit(front); err != nil {
		t.Fatal(err)
	}
	if l.Drop("f", "b"); l.find("f").Draining {
		t.Fatal("it is drained once more")
	}
	if l.Drop("f", "a"); !l.find("f").Draining {
		t.Error("a new edit does not drain it")
	}
}
