package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// An AcceptedLoss says that some groups went on without their disks.
type AcceptedLoss struct {
	Groups []group.Group `json:"groups"`
	// Term is at most the one that they went on from, and above any that they had before.
	Term uint64 `json:"term"`
	// Began says, by shard, when the disk that was then in place had last been started.
	Began map[int]int64 `json:"began"`
}

// AcceptedLosses returns the losses that have been noted in the folder.
func (f *Folder) AcceptedLosses() (losses []AcceptedLoss, _ error) {
	path := filepath.Join(f.dir.Name(), AcceptedFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &losses); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return losses, nil
}

// AddAcceptedLoss notes one more loss. One call may run at a time.
func (f *Folder) AddAcceptedLoss(loss AcceptedLoss) error {
	losses, err := f.AcceptedLosses()
	if err != nil {
		return err
	}
	data, err := json.Marshal(append(losses, loss))
	if err != nil {
		return err
	}
	return f.Write(AcceptedFile, data)
}
