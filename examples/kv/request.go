package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	maxKey = 128                      // a key also names its timer
	maxTTL = 10 * 365 * 24 * 3600_000 // milliseconds
)

// A request is a command or a query.
type request struct {
	Op    string          `json:"op"`
	Key   string          `json:"key,omitempty"`
	Value json.RawMessage `json:"value,omitempty"` // any JSON
	TTL   *int64          `json:"ttl_ms,omitempty"`
	// IfVersion makes a command a compare-and-swap. 0 demands that the key has no value.
	IfVersion *uint64 `json:"if_version,omitempty"`
	Prefix    string  `json:"prefix,omitempty"`
	From      string  `json:"from,omitempty"`
}

// members lists what each op takes. Anything else is refused: a misspelt if_version must not overwrite a value.
var members = map[string][]string{
	"put":    {"op", "key", "value", "ttl_ms", "if_version"},
	"delete": {"op", "key", "if_version"},
	"sweep":  {"op", "key"},
	"get":    {"op", "key"},
	"list":   {"op", "prefix", "from"},
}

// parse returns a valid request for one of some ops.
func parse(text []byte, ops ...string) (r request, _ error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff")) // which Windows' tools put first
	var given map[string]json.RawMessage
	// The errors are the store's own words. A later Go might change its own, and with them what the log has recorded.
	if !utf8.Valid(text) || json.Unmarshal(text, &given) != nil {
		return r, errors.New("the request is not a JSON object")
	}
	if json.Unmarshal(text, &r) != nil {
		return r, errors.New("a member has the wrong type: op, key, prefix and from are strings, and ttl_ms and if_version whole numbers")
	}
	if !slices.Contains(ops, r.Op) {
		return r, fmt.Errorf("op must be one of: %s", strings.Join(ops, ", "))
	}
	for name, value := range given { // in any order, so the error names none of them
		if !slices.Contains(members[r.Op], name) || name != "value" && string(value) == "null" {
			return r, fmt.Errorf("%s takes only %s, and only a value may be null", r.Op, strings.Join(members[r.Op], ", "))
		}
	}
	switch {
	case r.Op != "list" && (r.Key == "" || len(r.Key) > maxKey):
		return r, fmt.Errorf("key must be 1 to %d bytes", maxKey)
	case r.Op == "put" && r.Value == nil:
		return r, errors.New("put needs a value")
	case r.TTL != nil && (*r.TTL < 1 || *r.TTL > maxTTL):
		return r, errors.New("ttl_ms must be from 1 to ten years")
	}
	return r, nil
}
