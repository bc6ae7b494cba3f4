package trust

import "time"

// LookEvery is how often a Silence should be told which shards are silent.
const LookEvery = 500 * time.Millisecond

// longestGap is the most that counts between two looks. A process that was paused has heard no silence meanwhile.
const longestGap = 5 * time.Second

// A Silence measures for how long each shard has been silent or full at every look. Its zero value has had none.
type Silence struct {
	looked time.Time
	lasted map[int]time.Duration
}

// Note is told which shards a look has just found so.
func (s *Silence) Note(now time.Time, silent []int) {
	//guard:pause-is-no-silence min(now.Sub(s.looked), longestGap) => now.Sub(s.looked)
	gap := min(now.Sub(s.looked), longestGap)
	lasted := map[int]time.Duration{}
	for _, number := range silent {
		if before, was := s.lasted[number]; was {
			lasted[number] = before + gap
		} else {
			lasted[number] = 0
		}
	}
	s.looked, s.lasted = now, lasted
}

// Absent returns the shards whose silence has lasted so long, and whether that is all the silent ones.
func (s *Silence) Absent(wait time.Duration) (absent map[int]bool, all bool) {
	absent = map[int]bool{}
	for number, lasted := range s.lasted {
		if lasted >= wait {
			absent[number] = true
		}
	}
	return absent, len(absent) == len(s.lasted)
}
