package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// The roles of a node that has no worker.
const (
	Absent mail.Role = "absent"
	Asleep mail.Role = "asleep" // and needs none until its group is called
)

// A Summary is one keeper's share of the cluster, in a few numbers. Its counts
// of groups and nodes leave the catalog out.
type Summary struct {
	Keeper  string `json:"keeper"`
	Buckets int    `json:"beats"` // of group.Buckets
	// Ready says that the keeper has read the catalog, and that every group on
	// its buckets is serving. The cluster is ready when all its keepers are, and
	// their Groups add up to Listed.
	Ready   bool `json:"ready"`
	Listed  int  `json:"listed"`  // groups in the catalog
	Groups  int  `json:"groups"`  // those in this keeper's buckets
	Serving int  `json:"serving"` // those whose leader commits writes
	// Asleep groups count as serving, and the untried are not among them. Unchecked is how many sleepers' records have yet to be found caught up.
	Asleep    int `json:"asleep,omitempty"`
	Unchecked int `json:"unchecked,omitempty"`
	// Boots has the boot of each shard, by number, for which those two hold.
	Boots []store.Boot `json:"boots,omitempty"`

	Down     map[Cause]int `json:"down"`     // the other groups, by their chief cause
	Troubled map[Cause]int `json:"troubled"` // nodes with an abnormal cause, whether or not their groups serve

	// CatalogWell is how many of the catalog's nodes have nothing wrong, if this keeper has that bucket and has read the list.
	CatalogWell int `json:"catalog_well,omitempty"`

	Avoided []Avoided `json:"avoided,omitempty"`

	MoveWaits string `json:"move_waits,omitempty"` // why a record that must leave its shard cannot

	Panicking int `json:"panicking"` // nodes in which a command has lately made the state machine panic

	// Of the groups' leaders, as in mail.Correspondence.
	MessagesOwed    uint64 `json:"messages_owed,omitempty"`
	MessagesOverdue uint64 `json:"messages_overdue,omitempty"`
	Alarms          uint64 `json:"alarms,omitempty"`

	Nodes            map[mail.Role]int `json:"nodes"`
	Workers          int               `json:"workers"`
	Starting         int               `json:"starting"` // launched, and not yet heard from
	Queued           int               `json:"queued"`   // wanted, and not yet launched
	Launchers        int               `json:"launchers"`
	FailingLaunchers int               `json:"failing_launchers"`
	Totals           Totals            `json:"totals"`
}

// Totals count from the keeper's start, and go on across the deaths of workers.
// They miss what a worker does between its last report and its death.
type Totals struct {
	// Launches that the platform accepted, by reason.
	ForQuorum     uint64 `json:"for_quorum"`
	ForVacancy    uint64 `json:"for_vacancy"`
	ForRepair     uint64 `json:"for_mending"`
	ForRelocation uint64 `json:"for_relocation"`
	ForRetirement uint64 `json:"for_retirement"`

	Throttled    uint64 `json:"throttled"`
	LaunchErrors uint64 `json:"launch_errors"`
	Unheard      uint64 `json:"unheard"` // launches that never reported

	Died    uint64 `json:"died"`    // workers that ended while they had nodes
	Silent  uint64 `json:"silent"`  // workers given up for their silence
	Zombies uint64 `json:"zombies"` // those of them that woke, were fenced and left

	// Groups that have fallen asleep, been woken, and been moved between dynamic crews.
	Sleeps  uint64 `json:"sleeps,omitempty"`
	Wakes   uint64 `json:"wakes,omitempty"`
	Reseats uint64 `json:"reseats,omitempty"`

	MoveTotals

	// From the workers' reports.
	Elections         uint64 `json:"elections"`
	Panics            uint64 `json:"panics"`
	Letters           uint64 `json:"letters"`
	Messages          uint64 `json:"messages"`
	StoreReads        uint64 `json:"store_reads"`
	StoreWrites       uint64 `json:"store_writes"`
	BytesRead         uint64 `json:"bytes_read"`
	BytesWritten      uint64 `json:"bytes_written"`
	BytesLogged       uint64 `json:"bytes_logged"`
	MostBytesToVote   uint64 `json:"most_bytes_to_vote"` // by any one node
	MostBytesToAnswer uint64 `json:"most_bytes_to_answer"`
}

// MoveTotals count what the keeper's steward has done to move records between shards.
type MoveTotals struct {
	Moves          uint64 `json:"moves"`
	MovesCancelled uint64 `json:"moves_cancelled"`
	CopiedBytes    uint64 `json:"copied_bytes"`
}

func (t *Totals) launched(why launchReason) {
	counts := [launchReasons]*uint64{
		quorum: &t.ForQuorum, vacancy: &t.ForVacancy, repair: &t.ForRepair,
		relocation: &t.ForRelocation, retirement: &t.ForRetirement,
	}
	*counts[why]++
}

// A View is all that a keeper knows of its share of the cluster.
type View struct {
	Summary Summary       `json:"summary"`
	Groups  []GroupView   `json:"groups"` // in order of number; the catalog is number 0
	Workers []WorkerView  `json:"workers"`
	Asleep  group.Numbers `json:"asleep,omitempty"` // these are not among the Groups
	// Troubled describes those of them that have alarms or overdue messages, but for their nodes.
	Troubled []GroupView `json:"troubled,omitempty"`
}

// A GroupView describes one group.
type GroupView struct {
	group.Group
	Term    uint64     `json:"term"`
	Leader  group.Node `json:"leader"` // 0 if there is none
	Serving bool       `json:"serving"`
	Cause   Cause      `json:"cause,omitempty"` // the chief reason why it does not
	Voters  int        `json:"voters"`          // nodes that can store a vote or an entry
	Nodes   []NodeView `json:"nodes"`

	Messages *mail.Correspondence `json:"messages,omitempty"`
}

// A NodeView describes one node. Its counters start again with each worker.
type NodeView struct {
	Node        group.Node        `json:"node"`
	Shard       int               `json:"shard"`
	Incarnation store.Incarnation `json:"incarnation"` // the highest seen
	Role        mail.Role         `json:"role"`
	Term        uint64            `json:"term"`
	Commit      uint64            `json:"commit"`
	Cause       Cause             `json:"cause,omitempty"`
	Trouble     string            `json:"trouble,omitempty"` // in the node's own words
	LastPanic   string            `json:"last_panic,omitempty"`
	Version     uint32            `json:"version,omitempty"` // see mail.NodeReport
	Newest      uint32            `json:"newest,omitempty"`

	Worker  string        `json:"worker,omitempty"`
	Age     time.Duration `json:"age,omitempty"`
	Life    time.Duration `json:"life,omitempty"`
	Overdue bool          `json:"overdue,omitempty"` // the worker's report is

	BytesWritten  uint64 `json:"bytes_written,omitempty"`
	BytesLogged   uint64 `json:"bytes_logged,omitempty"`
	BytesToVote   uint64 `json:"bytes_to_vote,omitempty"`
	BytesToAnswer uint64 `json:"bytes_to_answer,omitempty"`
}

// A WorkerView describes one worker that is not known to have ended.
type WorkerView struct {
	Name     string        `json:"name"`
	Slot     group.Slot    `json:"slot"`
	Host     string        `json:"host"`
	Launcher string        `json:"launcher,omitempty"`
	Age      time.Duration `json:"age"`
	Life     time.Duration `json:"life"`
	Nodes    int           `json:"nodes"`
	Silent   bool          `json:"silent,omitempty"`
}

// Summary describes the keeper's share in numbers.
func (k *Keeper) Summary() Summary {
	s := Summary{
		Keeper: k.opt.Name, Listed: len(k.byID) - 1, Launchers: len(k.fleet.byName), Totals: k.totals,
		Ready: k.listed && k.active() && k.membership.shared != nil,
		Nodes: map[mail.Role]int{Absent: 0, mail.Recovering: 0, mail.Follower: 0, mail.Candidate: 0, mail.Leader: 0},
		Down:  map[Cause]int{}, Troubled: map[Cause]int{}, Avoided: k.avoided(),
	}
	for i := range k.membership.buckets {
		if k.membership.buckets[i].loop != nil {
			s.Buckets++
		}
	}
	for _, launcher := range k.fleet.byName {
		s.Starting += launcher.starting
		if launcher.failing {
			s.FailingLaunchers++
		}
	}
	followers := 0 // most nodes are, and this spares them a lookup each
	for _, c := range k.crews {
		for i := range c.slots {
			s.Workers += c.slots[i].staff
			if c.slots[i].state != content && !c.slots[i].launching() {
				s.Queued++
			}
		}
		for _, g := range c.groups {
			if k.passesForAsleep(g) {
				continue
			}
			_, leader, serving := g.lead(k.loop.Now())
			s.Ready = s.Ready && serving
			if g.IsCatalog() {
				for i := range g.Size() {
					if k.listed && k.nodeCause(&g.nodes[i], &c.slots[i]) == "" {
						s.CatalogWell++
					}
				}
				continue
			}
			s.Groups++
			if m := g.messages(leader); m != nil {
				s.addMessages(m)
			}
			if serving {
				s.Serving++
			} else {
				s.Down[k.groupCause(g, c)]++
			}
			for i := range g.Size() {
				if cause := k.nodeCause(&g.nodes[i], &c.slots[i]); cause.Abnormal() {
					s.Troubled[cause]++
				}
				if r := g.nodes[i].report; r != nil && r.LastPanic != "" {
					s.Panicking++
				}
				if role := g.nodes[i].role(); role == mail.Follower {
					followers++
				} else {
					s.Nodes[role]++
				}
			}
		}
	}
	s.Nodes[mail.Follower] = followers
	if k.idleGroups != nil {
		k.countSleepers(&s)
	}
	return s
}

func (s *Summary) addMessages(m *mail.Correspondence) {
	s.MessagesOwed, s.MessagesOverdue, s.Alarms = s.MessagesOwed+m.Owed, s.MessagesOverdue+m.Overdue, s.Alarms+m.Alarms
}

func (n *node) role() mail.Role {
	if n.report == nil {
		return Absent
	}
	return n.report.Role
}

// lead returns the group's highest term, and who leads it. A leader's word that
// it serves is not enough, since an idle one does not notice that it has lost the
// means to commit. Nor is an old word.
func (g *crewGroup) lead(now time.Duration) (term uint64, leader group.Node, serving bool) {
	for i := range g.Size() {
		n := &g.nodes[i]
		if n.report == nil {
			continue
		}
		if n.report.Term > term {
			term, leader, serving = n.report.Term, 0, false
		}
		if n.report.Term == term && n.report.Role == mail.Leader {
			leader, serving = group.Node(i+1), n.report.Serving && n.report.Trouble == "" && !n.unheard(now)
		}
	}
	return term, leader, serving && g.voters() >= g.Quorum()
}

// View describes the groups in the keeper's buckets and their workers: all that
// are awake if name is empty, or else the one with that name.
func (k *Keeper) View(name string) View {
	v := View{Summary: k.Summary(), Groups: []GroupView{}, Workers: []WorkerView{}}
	if name == "" {
		v.Groups, v.Workers = make([]GroupView, 0, v.Summary.Groups+1), make([]WorkerView, 0, v.Summary.Workers)
	}
	now := k.loop.Now()
	seen := map[*crew]bool{}
	for _, g := range k.staffedGroups() {
		c := k.crews[g.Crew]
		if c == nil || name != "" && name != g.Name {
			continue
		}
		if !k.passesForAsleep(c.byID[g.ID]) {
			v.Groups = append(v.Groups, k.groupView(c.byID[g.ID], c, now))
		}
		for i := 0; i < len(c.slots) && !seen[c]; i++ {
			for _, w := range c.slots[i].workers {
				if w.state != ended && w.deadline > now {
					v.Workers = append(v.Workers, w.view(now))
				}
			}
		}
		seen[c] = true
	}
	if k.idleGroups != nil {
		k.viewSleepers(&v, name)
	}
	return v
}

func (k *Keeper) viewSleepers(v *View, name string) {
	d, shutOut := k.idleGroups, k.shutOut()
	for id, g := range k.byID {
		switch {
		case name != "" && name != g.Name, g.IsCatalog():
		case shutOut[id]:
			view := GroupView{Group: g, Cause: NoPlace, Messages: d.troubles[id]}
			for _, n := range g.Nodes() {
				view.Nodes = append(view.Nodes, NodeView{Node: n, Shard: g.Shard(n), Role: Absent})
			}
			v.Groups = append(v.Groups, view)
		case !k.untried(g) && (d.awake[id] == nil || k.passesForAsleep(d.awake[id])):
			if v.Asleep.Add(g.Number); d.troubles[id] != nil {
				v.Troubled = append(v.Troubled, GroupView{Group: g, Messages: d.troubles[id]})
			}
		}
	}
	if len(shutOut) > 0 {
		slices.SortFunc(v.Groups, func(a, b GroupView) int { return byNumber(a.Group, b.Group) })
	}
}

func (k *Keeper) groupView(g *crewGroup, c *crew, now time.Duration) GroupView {
	view := GroupView{Group: g.Group, Voters: g.voters(), Nodes: make([]NodeView, g.Size())}
	view.Term, view.Leader, view.Serving = g.lead(now)
	if view.Messages = g.messages(view.Leader); !view.Serving {
		view.Cause = k.groupCause(g, c)
	}
	for i := range view.Nodes {
		n, v := &g.nodes[i], &view.Nodes[i]
		*v = NodeView{Node: group.Node(i + 1), Shard: g.Shards[i], Incarnation: n.reported, Role: n.role(), Cause: k.nodeCause(n, &c.slots[i])}
		if w, r := n.worker, n.report; w != nil {
			v.Term, v.Commit, v.Trouble = r.Term, r.Commit, r.Trouble
			v.LastPanic, v.Version, v.Newest = r.LastPanic, r.Version, r.Newest
			v.Worker, v.Age, v.Life, v.Overdue = w.Worker, w.age(now), w.deadline-now, now-w.heard > health.Silence
			v.BytesWritten, v.BytesLogged, v.BytesToVote, v.BytesToAnswer = r.BytesWritten, r.BytesLogged, r.BytesToVote, r.BytesToAnswer
		}
	}
	return view
}

func (w *worker) view(now time.Duration) WorkerView {
	v := WorkerView{Name: w.Worker, Slot: w.Slot, Host: w.Host, Age: w.age(now), Life: w.deadline - now, Nodes: w.has, Silent: w.state == silent}
	if w.launcher != nil {
		v.Launcher = w.launcher.Name
	}
	return v
}
