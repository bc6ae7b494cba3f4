package mail

import "hash/crc32"

// HostOf returns the Host of a Peer message from the machine with a name. No name gives 0.
func HostOf(machine string) uint32 { return crc32.ChecksumIEEE([]byte(machine)) }
