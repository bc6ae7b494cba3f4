package api

import (
	"reflect"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/strict"
)

// checkPlainHold reports whether a body is plain, and demands that the library then reads the same.
func checkPlainHold(t *testing.T, body []byte) bool {
	var plain, general holdBody
	if !plain.readPlain(body) {
		return false
	}
	if err := strict.Unmarshal(body, &general); err != nil || !reflect.DeepEqual(plain, general) {
		t.Fatalf("%q is %+v as plain, and otherwise %+v, %v", body, plain, general, err)
	}
	return true
}

var plainHolds = []string{
	`{"seats":[12,130],"ttl_ms":600000,"customer":"c1","details":"two adults; a bicycle"}`,
	"{\n\t\"count\": 0, \"customer\" : \"\"\r\n}\n",
}

func TestAPlainHoldIsReadAsTheLibraryReadsIt(t *testing.T) {
	for _, body := range plainHolds {
		if !checkPlainHold(t, []byte(body)) {
			t.Errorf("%q is not plain", body)
		}
		inserts := []string{"", `"count":1,`, `,"seats":[1]`, `"take":{},`, "null", "00000000000000000000", `\u0041`, "[]", `"Count":1,`}
		for c := range 256 {
			inserts = append(inserts, string([]byte{byte(c)}))
		}
		for from := range len(body) + 1 {
			for to := from; to <= min(from+12, len(body)); to++ {
				for _, s := range inserts {
					checkPlainHold(t, []byte(body[:from]+s+body[to:]))
				}
			}
		}
	}
}

func FuzzPlainHold(f *testing.F) {
	for _, body := range plainHolds {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) { checkPlainHold(t, body) })
}
