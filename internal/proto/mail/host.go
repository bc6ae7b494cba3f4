package mail

import (
	"hash/crc32"
	"strconv"
	"strings"
)

// HostOf returns the Host of a Peer message from the machine with a name. No name gives 0.
func HostOf(machine string) uint32 { return crc32.ChecksumIEEE([]byte(machine)) }

// CourierOn returns a courier's name with its Host in it. To an older program that is a name like any other.
func CourierOn(name string, host uint32) string {
	if host == 0 {
		return name
	}
	return name + "_" + strconv.FormatUint(uint64(host), 36)
}

// Host returns the Host of the machine whose clock Wall is, or 0 if the courier's name does not say.
func (r *Request) Host() uint32 {
	_, digits, ok := strings.Cut(r.Courier, "_")
	if !ok {
		return 0
	}
	host, _ := strconv.ParseUint(digits, 36, 32)
	return uint32(host)
}
