package pgtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// A Pooler is PgBouncer before a server. It lasts until its test ends.
type Pooler struct {
	URL string

	own, server *Server
}

// Pooler starts one, with some lines of pgbouncer.ini. Without PgBouncer it skips the test, unless CI=true.
func (s *Server) Pooler(settings string) *Pooler {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		program, err = exec.LookPath("/usr/sbin/pgbouncer")
	}
	if err != nil && os.Getenv("CI") != "true" {
		s.t.Skip("PgBouncer is not installed (apt-get install pgbouncer)")
	}
	s.must(err)
	own := Reserve(s.t)
	p := &Pooler{own.URL, own, s}
	p.configure(settings)
	own.process = own.command(program, "pgbouncer.ini")
	own.process.Stderr = &own.log
	s.must(own.process.Start())
	own.await()
	return p
}

// Reload gives the running pooler other settings, which it takes up soon.
func (p *Pooler) Reload(settings string) {
	p.configure(settings)
	p.own.must(p.own.process.Process.Signal(syscall.SIGHUP))
}

func (p *Pooler) configure(settings string) {
	ini := fmt.Sprintf(`[databases]
* = host=127.0.0.1 port=%s user=mayfly
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
unix_socket_dir =
auth_type = any
%s
`, p.server.port, p.own.port, settings)
	p.own.must(os.WriteFile(filepath.Join(p.own.Dir, "pgbouncer.ini"), []byte(ini), 0o644))
}
