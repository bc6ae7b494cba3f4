package main

import (
	"encoding/json"
	"strings"

	"github.com/ferrybook/mayfly"
)

// A page of a list ends at either of these, which keeps it within an answer's 256 KiB.
const (
	pageItems = 1000
	pageBytes = 100 << 10
)

// An item is a key's present value, as it is stored and as it is answered.
type item struct {
	Key       string          `json:"key"`
	Value     json.RawMessage `json:"value"`
	Version   uint64          `json:"version"` // the index of the command that put it, so it is never used again
	ExpiresAt int64           `json:"expires_at,omitempty"`
}

type answer struct {
	Error   string  `json:"error,omitempty"` // bad_request, not_found or conflict
	Detail  string  `json:"detail,omitempty"`
	Version *uint64 `json:"version,omitempty"` // the key's, after the command; 0 if it has no value
	Items   []item  `json:"items,omitzero"`
	Next    string  `json:"next,omitempty"` // the "from" that continues a list
}

type store struct{}

func (store) Name() string { return "kv" }

func (store) Apply(tx mayfly.Tx, command []byte) []byte {
	r, err := parse(command, "put", "delete", "sweep")
	if err != nil {
		return encode(answer{Error: "bad_request", Detail: err.Error()})
	}
	stored, _ := tx.Get(r.Key)
	old, live := alive(tx, stored)
	if r.IfVersion != nil && *r.IfVersion != old.Version {
		return encode(answer{Error: "conflict", Version: &old.Version})
	}
	var now item
	switch {
	case r.Op == "put":
		now = item{Key: r.Key, Value: r.Value, Version: tx.Index()}
		if r.TTL != nil {
			now.ExpiresAt = tx.Deadline(tx.Now() + *r.TTL)
		}
		tx.Put(r.Key, encode(now))
	case r.Op == "sweep" && live:
		now = old
	default:
		tx.Delete(r.Key)
	}
	// Reads hide a key as soon as it has expired. The timer only frees its room.
	if now.ExpiresAt != 0 {
		tx.SetTimer(r.Key, now.ExpiresAt, encode(request{Op: "sweep", Key: r.Key}))
	} else if old.ExpiresAt != 0 || stored != nil && !live {
		tx.StopTimer(r.Key)
	}
	return encode(answer{Version: &now.Version})
}

func (store) Query(tx mayfly.Tx, query []byte) []byte {
	r, err := parse(query, "get", "list")
	if err != nil {
		return encode(answer{Error: "bad_request", Detail: err.Error()})
	}
	if r.Op == "list" {
		return encode(list(tx, r.Prefix, r.From))
	}
	stored, _ := tx.Get(r.Key)
	if it, live := alive(tx, stored); live {
		return encode(it)
	}
	return encode(answer{Error: "not_found"})
}

func list(tx mayfly.Tx, prefix, from string) answer {
	page, seen, size := answer{Items: []item{}}, 0, 0
	for key, stored := range tx.Scan(max(prefix, from)) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		if seen, size = seen+1, size+len(stored); seen > pageItems || seen > 1 && size > pageBytes {
			page.Next = key
			break
		}
		if it, live := alive(tx, stored); live {
			page.Items = append(page.Items, it)
		}
	}
	return page
}

// alive returns a stored item, unless there is none or it has expired.
func alive(tx mayfly.Tx, stored []byte) (it item, ok bool) {
	if json.Unmarshal(stored, &it) != nil || it.ExpiresAt != 0 && tx.Reached(tx.Deadline(it.ExpiresAt)) {
		return item{}, false
	}
	return it, true
}

// encode leaves <, > and & as they are, so that a value comes back no longer than it was sent.
func encode(v any) []byte {
	var text strings.Builder
	e := json.NewEncoder(&text)
	e.SetEscapeHTML(false)
	e.Encode(v) // all of these types can be encoded
	return []byte(text.String())
}
