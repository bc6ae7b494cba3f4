package marks

import "testing"

var three, five, six, seven, eight = Panel{3, 2}, Panel{5, 2}, Panel{6, 4}, Panel{7, 4}, Panel{8, 5}

// These are the clusters and faults in which the rule is searched, and in which a weaker one must fail.
var (
	syncs        = Model{Panel: three, Commits: 2, Calls: 3, Overlap: true, Restarts: 2, Forget: 1}
	memory       = Model{Panel: three, Commits: 3, Calls: 3, Overlap: true, Resumes: true, Coarse: true}
	lateAnswers  = Model{Panel: three, Commits: 2, Calls: 3, Resumes: true}
	fiveWait     = Model{Panel: five, Commits: 2, Calls: 3, Restarts: 1, Forget: 1, Resumes: true, Coarse: true}
	sixInDetail  = Model{Panel: six, Commits: 1, Calls: 2, Restarts: 1, Forget: 2}
	sixGoOn      = Model{Panel: six, Commits: 2, Calls: 3, Restarts: 2, Forget: 2, Coarse: true}
	sixResume    = Model{Panel: six, Commits: 2, Calls: 2, Restarts: 1, Forget: 2, Resumes: true, Coarse: true}
	sevenGoOn    = Model{Panel: seven, Commits: 2, Calls: 3, Restarts: 1, Forget: 2, Coarse: true}
	eightGoOn    = Model{Panel: eight, Commits: 2, Calls: 3, Restarts: 1, Forget: 2, Coarse: true}
	fiveGrow     = Model{Panel: five, Next: six, Stay: 4, Commits: 2, Calls: 2, Restarts: 2, Forget: 2, Coarse: true}
	sixShrink    = Model{Panel: six, Next: five, Stay: 4, Commits: 2, Calls: 2, Restarts: 2, Forget: 2, Coarse: true}
	sixChange    = Model{Panel: six, Next: six, Stay: 4, Departures: true, Commits: 2, Calls: 2, Restarts: 1, Forget: 2, Coarse: true}
	changeResume = Model{Panel: three, Next: three, Stay: 1, Commits: 3, Calls: 3, Resumes: true, Coarse: true}
)

func TestWitnessesKeepTheirPromises(t *testing.T) {
	for name, m := range map[string]Model{
		"syncs": syncs, "memory": memory, "late answers": lateAnswers, "five wait": fiveWait,
		"six in detail": sixInDetail, "six go on": sixGoOn, "six are resumed": sixResume, "seven go on": sevenGoOn, "eight go on": eightGoOn,
		"five become six": fiveGrow, "six become five": sixShrink, "one of six is replaced": sixChange, "a change is resumed": changeResume,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, story, states := m.Search()
			if v != "" || states < 1000 {
				t.Errorf("after %d states: %s: %v", states, v, story)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestHowManyMachinesAPowerCutMayLeaveDead(t *testing.T) {
	for p, dead := range map[Panel]int{five: -1, six: 1, seven: 1, eight: 2} {
		m := Model{Panel: p, Commits: 1, Calls: 1, Restarts: 1, Coarse: true}
		if dead >= 0 && !m.ServesBeside(dead) || m.ServesBeside(dead+1) {
			t.Errorf("%+v does not go on without exactly %d", p, dead)
		}
	}
}

// Five machines must serve with two down, so they can wait for three saves at most.
func TestHowManyDeadMachinesAPausedOneGoesOnBeside(t *testing.T) {
	for p, dead := range map[Panel]int{five: 0, {5, 3}: 1, six: 2, seven: 2, eight: 3} {
		m := Model{Panel: p, Commits: 2, Calls: 2, Resumes: true, Coarse: true}
		if v, story, _ := m.Search(); v != "" {
			t.Errorf("%+v: %s: %v", p, v, story)
		}
		if !m.ServesBeside(dead) || m.ServesBeside(dead+1) {
			t.Errorf("%+v does not go on beside exactly %d", p, dead)
		}
		m.Without = FewAreSilent
		if v, _, _ := m.Search(); v != LostWrite {
			t.Errorf("%+v could go on beside one more", p)
		}
	}
}

// The price of going on after a power cut. Six machines can bear a third that goes back, but only by
// waiting for a dead one after the cut, or by waiting for five saves, which two dead machines prevent.
func TestSixMachinesBearAThirdThatGoesBackOnlyByWaiting(t *testing.T) {
	for _, c := range []struct {
		saves   int
		without Rule
		goesOn  bool
		want    Violation
	}{{4, 0, false, ""}, {4, FewAreSilent, true, LostWrite}, {5, 0, true, ""}} {
		m := Model{Panel: Panel{6, c.saves}, Without: c.without, Bears: 3, Commits: 1, Calls: 2, Restarts: 1, Forget: 3, Coarse: true}
		if v, story, _ := m.Search(); v != c.want || m.ServesBeside(1) != c.goesOn {
			t.Errorf("%+v ends with %q: %v", c, v, story)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		Model
		without Rule
		want    Violation
	}{
		"a mark is told during its commit":        {syncs, ToldOnceDurable, Condemned},
		"no save at home":                         {syncs, SavedAtHome, Unseen},
		"no other witness":                        {syncs, SavedByEnough, Unseen},
		"six wait for three saves":                {sixGoOn, SavedByEnough, LostWrite},
		"eight wait for four":                     {eightGoOn, SavedByEnough, LostWrite},
		"a witness does not sync":                 {syncs, WitnessSyncs, Unseen},
		"reads do not wait":                       {syncs, ReadsWait, Unseen},
		"a new run takes its disk for witnessed":  {syncs, StartWaits, Unseen},
		"no tags":                                 {memory, Tags, LostWrite},
		"tags are hashes of the writes":           {memory, TagsAreDrawn, LostWrite},
		"a higher mark replaces any other":        {memory, MarkIsKept, LostWrite},
		"a round from before the call":            {memory, RoundFollowsCall, LostWrite},
		"rounds are counted":                      {lateAnswers, RoundsAreDrawn, LostWrite},
		"six go on without two":                   {sixGoOn, FewAreSilent, LostWrite},
		"eight go on without three":               {eightGoOn, FewAreSilent, LostWrite},
		"an absence is excused by all but one":    {fiveWait, FewAreSilent, LostWrite},
		"an absence is no restart":                {sixResume, AbsenceIsRestart, LostWrite},
		"machines that have restarted excuse one": {sixResume, OnlyThoseThatRanOn, LostWrite},
		"a new panel excuses an absence":          {changeResume, AbsenceKeepsItsPanel, LostWrite},
		"the old panel is dropped at once":        {sixChange, OldPanelHandsOver, LostWrite},
		"a restart ends the debt to it":           {sixShrink, DebtOutlivesRestart, LostWrite},
		"the new panel saves nothing":             {fiveGrow, NewPanelSaves, LostWrite},
		"a reverted list names the panel":         {sixShrink, DiskNamesItsPanel, LostWrite},
		"a departed machine counts as heard":      {sixChange, DepartedCountsSilent, LostWrite},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.Without = c.without
			v, story, states := c.Search()
			if v != c.want {
				t.Errorf("it ends with %q, after %d states", v, states)
			}
			t.Log(v, story)
		})
	}
}
