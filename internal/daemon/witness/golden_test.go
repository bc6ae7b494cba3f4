package witness

import (
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func sealed[T any](name string) golden.Format[T] {
	return golden.Format[T]{
		Encode: func(v T) []byte { return seal(v, name) },
		Decode: func(sample []byte) (v T, err error) {
			err = unseal(sample, name, &v)
			return v, err
		},
	}
}

func TestFormatOfHistories(t *testing.T) {
	g := golden.Open(t, "histories")
	h := History{{Boot: 1 << 63, Count: 100, Ended: true}, {Boot: 7, Count: 102, Partial: true, Holds: []string{"$catalog/1"}}}
	g.Pin("where shard 3 keeps its own", golden.Table{{partitionOf(3), string(entryKey)}}.Bytes())
	sealed[entry](partitionOf(3)).Reads(g, "its own", entry{History: h, Location: "db1:5432/mayfly"})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with a boot", entry{History: h, Location: "db1:5432/mayfly", Boot: 7})
	sealed[entry](partitionOf(3)).Reads(g, "its own, from a program that marks restores", entry{History: h, Boot: 7})
	sealed[entry](partitionOf(3)).Reads(g, "its own, after a restore", entry{History: h, Boot: 7, Lineage: "lineage"})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with its cluster", entry{History: h, Boot: 7, Cluster: "cluster"})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with a lineage", entry{History: h, Boot: 7, Lineage: "lineage"})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with a run's format", entry{History: History{{Boot: 7, Count: 100, Format: 4}}, Boot: 7})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with its database", entry{History: h, Boot: 7, Database: "7301/mayfly"})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with its server's boot", entry{History: h, Boot: 7, ServerBoot: 9})
	sealed[report](datadir.ProgressFile).Pin(g, "a data folder's", report{3: h})
	sealed[report](datadir.ProgressFile).Reads(g, "a data folder's, after a restore", report{3: {{Boot: 7, Count: 100, Ended: true}, {Boot: 8}}})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with a run's last step", entry{History: History{{Boot: 7, Count: 100, Step: 9000, Ended: true}, {Boot: 8}}, Boot: 8})
	sealed[report](datadir.ProgressFile).Pin(g, "a data folder's, with a step", report{3: {{Boot: 7, Count: 100, Step: 9000}}})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with a trail", entry{History: History{{Boot: 7, Count: 100, Life: 3, Trail: 1 << 63}}, Boot: 7})
	sealed[report](datadir.ProgressFile).Pin(g, "a disk's that is judged", report{3: {{Boot: 7, Count: 100, Life: 3, Trail: 1 << 63}}})
	g.Pin("where shard 130's steps are", golden.Table{{stepsOf(130), datadir.StepsFile, fmt.Sprint(slotsOf(130))}}.Bytes())
	sealed[entry](partitionOf(3)).Pin(g, "its own, with its panels", entry{History: h, Boot: 7, Panels: []rollback.Panel{{Witnesses: []string{"db2", "db3"}, Need: 1}}})
	g.Pin("where a database has them too", golden.Table{{rowOf(130, 0), rowOf(130, rollback.RingSize-1), rowOf(130, rollback.Base)}}.Bytes())
	sealed[entry](partitionOf(3)).Pin(g, "its own, after a fork", entry{Boot: 7, Forked: true})
	row, key := tagPlace(130, 9000)
	g.Pin("a database's tag", golden.Table{{row, fmt.Sprint(key), fmt.Sprint(tagValue(rollback.Mark{Step: 9000, Tag: 515}))}}.Bytes())
	sealed[report](datadir.ProgressFile).Pin(g, "a data folder's, with an agreement", report{3: {{Boot: 7, Count: 100, Agreed: &rollback.Mark{Step: 9000, Tag: 515}}}})
	sealed[entry](partitionOf(3)).Pin(g, "its own, with a ranked panel", entry{Boot: 7, Panels: []rollback.Panel{{Witnesses: []string{"db2", "db3"}, Need: 1, Ranked: 1}}})
	sealed[report](datadir.ProgressFile).Pin(g, "a data folder's, inherited", report{3: {{Boot: 7, Count: 100, Inherited: true}}})
	marks := golden.Format[mark]{Encode: mark.encode, Decode: decodeMark}
	marks.Reads(g, "a mark", mark{3, 7, rollback.Mark{Step: 9000}})
	marks.Pin(g, "a mark with its tag", mark{3, 7, rollback.Mark{Step: 9000, Tag: 515}})
	sealed[report](datadir.ProgressFile).Pin(g, "a data folder's, with a tag", report{3: {{Boot: 7, Count: 100, Step: 9000, Tag: 515}}})
	golden.JSON[recollection]().Pin(g, "a seed's answer", recollection{History: h, FirstHand: true})
	g.Pin("the paths between machines", golden.Table{{recallPath, mirrorPath}}.Bytes())
}
