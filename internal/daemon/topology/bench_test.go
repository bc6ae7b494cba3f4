package topology

import "testing"

// BenchmarkReadAThousandMachines is what `up` does with its cluster file, a few times as it starts.
func BenchmarkReadAThousandMachines(b *testing.B) {
	const text = `
[[machines]]
hosts = ["store[1-50]"]
shards = 1
[[machines]]
hosts = ["front[1-12]"]
gateways = 1
mailboxes = 1
keepers = 1
[[machines]]
hosts = ["work[1-938]"]
launchers = 1`
	for b.Loop() {
		file, err := Parse([]byte(text))
		if err == nil {
			err = New(file.Machines).Check(nil)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
