package streamapi

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/streams"
)

func TestAForkKeepsItsBytesWhateverBecomesOfItsSource(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", pattern(400_000))
		r.want(201, "PUT", "fork", "own", headerForkedFrom, Prefix+"source")
		r.want(204, "PATCH", "source", "", headerFirst, r.want(204, "POST", "source", "later").next())
		r.holds("fork", "-1", pattern(400_000)+"own")
		r.want(204, "DELETE", "source", "")
		r.holds("fork", "-1", pattern(400_000)+"own")
		if r.want(204, "DELETE", "fork", ""); r.swept() != 0 {
			t.Errorf("%d bytes are stored", r.stored())
		}
	})
}

func TestAForkThatIsCutShortAtAnyStepIsMadeOrUndone(t *testing.T) {
	for _, step := range []streams.Verb{streams.Claim, streams.Pin, streams.Create} {
		for _, applied := range []bool{false, true} {
			t.Run(fmt.Sprint(step, applied), func(t *testing.T) {
				inRig(t, func(r *rig) {
					r.want(201, "PUT", "source", "data")
					r.with(func() {
						if r.before = failing(step, groupclient.ErrTimeout); applied {
							r.before, r.after = nil, r.before
						}
					})
					r.want(504, "PUT", "fork", "", headerForkedFrom, Prefix+"source")
					r.with(func() { r.before, r.after = nil, nil })
					r.want(204, "DELETE", "source", "")
					time.Sleep(3 * time.Minute)
					if step == streams.Create && applied {
						r.holds("fork", "-1", "data")
						r.want(410, "HEAD", "source", "")
						r.want(204, "DELETE", "fork", "")
					}
					if r.swept() != 0 {
						t.Errorf("%d bytes are stored", r.stored())
					}
				})
			})
		}
	}
}

func TestAForksExpiryFreesItsDeletedSource(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "data")
		r.want(201, "PUT", "fork", "", headerForkedFrom, Prefix+"source", headerTTL, "5")
		r.want(204, "DELETE", "source", "")
		if time.Sleep(6 * time.Second); r.swept() != 0 { // with no call
			t.Errorf("%d bytes are stored", r.stored())
		}
		r.want(404, "HEAD", "source", "")
	})
}

func TestAForkOfARestoredSourceGivesNoOtherBytes(t *testing.T) {
	if streams.GroupOf("source") == streams.GroupOf("b") {
		t.Fatal("the two must be in different groups")
	}
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "kept")
		restore := r.backup("source")
		r.want(204, "POST", "source", "lost")
		own := r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source").next()
		r.want(204, "POST", "b", "own")
		restore()
		r.want(204, "POST", "source", "anew")
		r.want(410, "GET", "b", "")
		r.holds("b", own, "own")
	})
}

func TestAForkOfARevertedSourceGivesNoOtherBytes(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "open;")
		restore := r.backup("source")
		r.want(204, "POST", "source", "to ada")
		revert := r.backup("source")
		restore()
		r.want(204, "POST", "source", "to bob")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		r.holds("b", "-1", "open;to bob")
		revert()
		r.want(410, "GET", "b", "")
	})
}

func TestAForksPageIsOfOneMoment(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "0", "0")
		var base string
		for i := 1; i <= 5; i++ { // a page of the last takes eleven queries
			base = r.want(201, "PUT", fmt.Sprint(i), fmt.Sprint(i), headerForkedFrom, fmt.Sprint(Prefix, i-1)).next()
		}
		first := r.want(200, "HEAD", "0", "").next()
		read := r.later("GET", "5", "")
		r.want(204, "PATCH", "5", "", headerFirst, first)
		r.want(204, "POST", "5", "new", "If-Match", base)
		if got := read().text(); got == "" || !strings.HasPrefix("012345", got) {
			t.Errorf("a read has got %q, which the fork never held", got)
		}
	})
}

func TestATrimRefusesNoCallThatNamesNoOffset(t *testing.T) {
	inRig(t, func(r *rig) {
		first := r.want(201, "PUT", "a", pattern(1_000_000)).next()
		end := r.want(204, "POST", "a", "kept").next()
		read := r.later("GET", "a?offset=-1", "") // which takes five fetches
		r.want(204, "PATCH", "a", "", headerFirst, first)
		if a := read(); a.text() != "kept" {
			t.Errorf("a read from -1 got %d: %.200s", a.Code, a.text())
		}

		r.delay(streams.Pin, time.Second)
		fork := r.later("PUT", "b", "own", headerForkedFrom, Prefix+"a")
		named := r.later("PUT", "c", "", headerForkedFrom, Prefix+"a", headerForkOffset, end)
		time.Sleep(time.Second / 2)
		r.want(204, "PATCH", "a", "", headerFirst, r.want(204, "POST", "a", "more").next())
		if a, b := fork(), named(); a.Code != 201 || b.Code != 410 {
			t.Errorf("a fork at the end got %d, and one at a trimmed offset %d", a.Code, b.Code)
		}
		r.holds("b", "-1", "own")
	})
}

func TestAForkThatIsLostLetsGoOfItsSource(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "data")
		r.want(201, "PUT", "b", "")
		r.want(204, "DELETE", "b", "")
		restore := r.backup("b")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		restore()
		r.want(204, "DELETE", "source", "")
		r.passHours()
		r.want(201, "PUT", "source", "")
	})
}

// passHours gives the sweeps time to find every lost fork.
func (r *rig) passHours() { time.Sleep(3 * time.Hour) }

// swept is stored, once what forks have shared has had its minute.
func (r *rig) swept() int {
	time.Sleep(70 * time.Second)
	return r.stored()
}

// lose returns what puts a stream's group back to a time at which it did not exist.
func (r *rig) lose(path string) (restore func()) {
	r.want(201, "PUT", path, "")
	r.want(204, "DELETE", path, "")
	return r.backup(path)
}

func TestAForkThatIsLostLaterLetsGoOfWhatIsTrimmed(t *testing.T) {
	inRig(t, func(r *rig) {
		end := r.want(201, "PUT", "source", pattern(100_000)).next()
		restore := r.lose("b")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		r.want(204, "PATCH", "source", "", headerFirst, end)
		r.passHours()
		r.holds("b", "-1", pattern(100_000))
		restore()
		if r.passHours(); r.stored() > 100 {
			t.Errorf("%d bytes are stored", r.stored())
		}
	})
}

func TestAForkOfALostForkKeepsWhatItInherited(t *testing.T) {
	if streams.GroupOf("a") == streams.GroupOf("b") {
		t.Fatal("the two must be in different groups")
	}
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "data")
		restore := r.lose("b")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		r.want(201, "PUT", "a", "", headerForkedFrom, Prefix+"b")
		restore()
		r.want(204, "DELETE", "source", "")
		r.passHours()
		r.holds("a", "-1", "data")
		r.want(204, "DELETE", "a", "")
		if r.passHours(); r.stored() != 0 {
			t.Errorf("%d bytes are stored", r.stored())
		}
	})
}

func TestAForkWhoseLossIsUndoneHasItsBytes(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "data")
		restore := r.lose("b")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		revert := r.backup("b")
		r.with(func() { r.revertible = true })
		restore()
		r.want(204, "DELETE", "source", "")
		r.passHours()
		revert()
		r.holds("b", "-1", "data")
	})
}

func TestAForkWhoseGroupIsDownIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "data")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		r.with(func() { r.down = streams.GroupNames()[streams.GroupOf("b")] })
		r.want(204, "DELETE", "source", "")
		for range 3 {
			time.Sleep(time.Hour)
			r.want(410, "HEAD", "source", "")
		}
		time.Sleep(time.Minute)
		r.with(func() { r.down = "" })
		r.holds("b", "-1", "data")
	})
}

// A model of a stream is its appends. The first is empty, and stands for where it begins.
type model struct {
	offsets, appends []string
	first            int
}

func (m *model) from(i int) (data string) {
	for _, a := range m.appends[i+1:] {
		data += a
	}
	return data
}

func TestRandomForksTrimsAndDeletionsMatchAModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		inRig(t, func(r *rig) {
			rng := rand.New(rand.NewPCG(seed, 0))
			var paths []string
			models := map[string]*model{}
			for step := range 150 {
				data := fmt.Sprint(step, ":", pattern(rng.IntN([]int{9, 9, 9, 70_000, 300_000}[rng.IntN(5)])))
				fresh := fmt.Sprint("s", step)
				if len(paths) == 0 {
					paths, models[fresh] = []string{fresh}, &model{offsets: []string{r.want(201, "PUT", fresh, "").next()}, appends: []string{""}}
					continue
				}
				n := rng.IntN(len(paths))
				path, m := paths[n], models[paths[n]]
				at := m.first + rng.IntN(len(m.offsets)-m.first)
				switch rng.IntN(10) {
				case 0:
					r.want(204, "DELETE", path, "")
					paths = append(paths[:n], paths[n+1:]...)
				case 1:
					r.want(204, "PATCH", path, "", headerFirst, m.offsets[at])
					m.first = at
				case 2, 3:
					fork, sub := &model{m.offsets[: at+1 : at+1], m.appends[: at+1 : at+1], m.first}, 0
					if at+1 < len(m.appends) && rng.IntN(2) == 0 {
						sub = 1 + rng.IntN(len(m.appends[at+1]))
					}
					tail := r.want(201, "PUT", fresh, "", headerForkedFrom, Prefix+path, headerForkOffset, m.offsets[at], headerForkSubOffset, fmt.Sprint(sub)).next()
					if sub > 0 {
						fork.offsets, fork.appends = append(fork.offsets, tail), append(fork.appends, m.appends[at+1][:sub])
					}
					paths, models[fresh] = append(paths, fresh), fork
				case 4:
					r.holds(path, "-1", m.from(m.first))
				case 5:
					r.holds(path, m.offsets[at], m.from(at))
				default:
					next := r.want(204, "POST", path, data, "If-Match", m.offsets[len(m.offsets)-1]).next()
					m.offsets, m.appends = append(m.offsets, next), append(m.appends, data)
				}
			}
			for _, path := range paths {
				r.holds(path, "-1", models[path].from(models[path].first))
				r.want(204, "DELETE", path, "")
			}
			if r.swept() != 0 {
				t.Errorf("with seed %d, %d bytes are left", seed, r.stored())
			}
		})
	}
}

func TestADeletionTakesNoOffsetOfTheSource(t *testing.T) {
	inRig(t, func(r *rig) {
		at := r.want(201, "PUT", "a", "data").next()
		own := r.want(201, "PUT", "b", "", "Stream-Forked-From", Prefix+"a").next()
		r.want(204, "DELETE", "b", "", "If-Match", own)
		r.want(201, "PUT", "b", "", "Stream-Forked-From", Prefix+"a")
		r.want(412, "DELETE", "b", "", "If-Match", own)
		r.want(412, "DELETE", "b", "", "If-Match", at)
		r.want(204, "DELETE", "b", "", "If-Match", r.want(200, "GET", "b", "").Header().Get("ETag"))
	})
}
