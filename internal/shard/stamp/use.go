package stamp

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// InstanceFile, in a folder, holds its last [Use].
const InstanceFile = "INSTANCE"

// NoteEvery is how often a place that is in use notes that it still is.
const NoteEvery = time.Second

// A Use is one run of a process on a place. A place that has none has the zero Use.
type Use struct {
	Instance string
	// Began and Latest are in Unix milliseconds, and never go back on one place,
	// whatever the clock does.
	Began, Latest int64
}

// Next returns the use that follows u, and begins now.
func (u Use) Next(instance string) Use {
	now := max(time.Now().UnixMilli(), u.Latest+1)
	return Use{Instance: instance, Began: now, Latest: now}
}

// Renewed returns u, as lasting until now.
func (u Use) Renewed() Use {
	u.Latest = max(u.Latest, time.Now().UnixMilli())
	return u
}

// Encode returns the stored form, whose size does not depend on the times.
func (u Use) Encode() []byte {
	var w codec.Writer
	w.String(u.Instance)
	w.Fixed(uint64(u.Began))
	w.Fixed(uint64(u.Latest))
	return codec.Seal(w, version, []byte(InstanceFile))
}

// DecodeUse returns the zero Use if stored is missing or damaged.
func DecodeUse(stored []byte) Use {
	body, _ := codec.Open(stored, version, []byte(InstanceFile))
	r := codec.NewReader(body)
	u := Use{Instance: r.String(), Began: int64(r.Fixed()), Latest: int64(r.Fixed())}
	if r.Err() != nil {
		return Use{}
	}
	return u
}

// LastUse returns the use that was last noted in a folder.
func LastUse(dir string) Use {
	stored, _ := os.ReadFile(filepath.Join(dir, InstanceFile))
	return DecodeUse(stored)
}

// BeginUse notes durably that an instance is about to use a folder.
func BeginUse(dir, instance string) error {
	return replace(dir, InstanceFile, LastUse(dir).Next(instance).Encode())
}

// KeepUsing renews the use that has been begun in a folder, until ctx is done. It
// never waits for the disk, and it writes to no other folder that takes this one's place.
func KeepUsing(ctx context.Context, dir, instance string) {
	file, err := os.OpenFile(filepath.Join(dir, InstanceFile), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	stored := Use{Instance: instance}.Encode()
	file.ReadAt(stored, 0) // a failure leaves a use that never began
	use := DecodeUse(stored)
	for tick := time.Tick(NoteEvery); use.Instance == instance && use.Began > 0; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		use = use.Renewed()
		file.WriteAt(use.Encode(), 0) // a disk that fails has other ways to say so
	}
}
