package mailserver

import _ "unsafe" // for go:linkname

//go:linkname sampledFile github.com/nats-io/nats-server/v2/server/pse.procStatFile
var sampledFile string

// StopSampling must be called as a program starts. Merely by being linked in, the NATS server has a
// process wake each second to read its own processor time, which nothing here asks for. On an idle
// machine that is a third of all work. NATS has no option for it, but stops once it cannot read the file.
func StopSampling() { sampledFile = "" }
