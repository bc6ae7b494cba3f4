package streamapi

import (
	"strings"
	"testing"
)

// Bug UA2. The protocol has a fork give out its source's offsets up to where they part.
func TestASourceTakesItsForksInheritedOffsets(t *testing.T) {
	inRig(t, func(r *rig) {
		own := r.want(201, "PUT", "a", "question").next()
		forks := r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"a").next()
		r.want(204, "POST", "a", "answer", "If-Match", forks)
		r.holds("a", own, "answer")
		r.holds("a", forks, "answer")
		r.want(204, "DELETE", "b", "")
		r.holds("a", forks, "answer")
		r.want(201, "PUT", "c", "!", headerForkedFrom, Prefix+"a", headerForkOffset, forks)
		r.holds("c", forks, "!")
		r.want(204, "PATCH", "a", "", headerFirst, forks)
		r.holds("a", "-1", "answer")
	})
}

func TestRelativesTakeEachOthersOffsetsAsFarAsTheyShareBytes(t *testing.T) {
	inRig(t, func(r *rig) {
		// Each stream is named after its bytes. Its pages end at each of them, since each is too long to be joined to the next.
		const long = joinBytes
		family := []string{"a", "ab", "ac", "abd", "abe", "acf"}
		for _, path := range family {
			var origin []string
			if len(path) > 1 {
				origin = []string{headerForkedFrom, Prefix + path[:len(path)-1]}
			}
			r.want(201, "PUT", path, strings.Repeat(path[len(path)-1:], long), origin...)
		}
		for _, giver := range family {
			last := "-1"
			for n := 1; n <= len(giver); n++ {
				offset := r.want(200, "GET", giver+"?offset="+last, "").next()
				if offset <= last || len(offset) > 50 {
					t.Errorf("%s gives %s after %s", giver, offset, last)
				}
				for _, taker := range family {
					rest, shares := strings.CutPrefix(taker, giver[:n])
					if !shares {
						r.want(400, "GET", taker+"?offset="+offset, "")
						continue
					}
					var want strings.Builder
					for _, letter := range rest {
						want.WriteString(strings.Repeat(string(letter), long))
					}
					r.holds(taker, offset, want.String())
				}
				last = offset
			}
		}
	})
}

func TestAnOffsetFromBeyondWhereRelativesPartIsRefused(t *testing.T) {
	inRig(t, func(r *rig) {
		one := r.want(201, "PUT", "a", "one").next()
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"a", headerForkOffset, one)
		r.want(200, "HEAD", "b", "") // so that both groups have had as many entries
		sources, forks := r.want(204, "POST", "a", "a").next(), r.want(204, "POST", "b", "b").next()
		if sources[:33] != forks[:33] {
			t.Fatalf("the streams end at %s and %s", sources, forks)
		}
		siblings := r.want(201, "PUT", "c", "", headerForkedFrom, Prefix+"a").next()
		r.want(400, "GET", "b?offset="+siblings, "")
		r.want(400, "GET", "b?offset="+sources, "")
		r.want(400, "GET", "a?offset="+forks, "")
	})
}

// Bug CB6.
func TestRelativesTakeAnOffsetWithinAnAppend(t *testing.T) {
	for _, c := range []struct{ kind, data, rest string }{{"application/json", "[1,2,3,4]", "[3,4]"}, {"text/plain", "abcd", "cd"}, {"image/png", "abcd", "cd"}} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "source", c.data, "Content-Type", c.kind)
			at := r.want(201, "PUT", "fork", "", "Content-Type", c.kind, headerForkedFrom, Prefix+"source", headerForkOffset, "-1", headerForkSubOffset, "2").next()
			r.want(201, "PUT", "sibling", "", "Content-Type", c.kind, headerForkedFrom, Prefix+"source")
			for _, path := range []string{"source", "sibling"} {
				r.holds(path, at, c.rest)
				if isJSON(c.kind) {
					r.want(400, "GET", path+"?offset="+at[:15]+"3"+at[16:], "") // within a message
				}
			}
		})
	}
}
