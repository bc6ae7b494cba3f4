// Package rollback is the rule by which other machines keep a shard from serving a past that it has left.
//
// Every commit stores a [Mark] in its own frame. Once that is durable, the shard puts it in its questions. A machine takes
// a mark only if the question also names the one that it holds ([Standing.Meet]). Otherwise it returns its own, and a shard
// that is shown a mark which it did not make is behind. An answer leaves when
//
//   - the last mark that it can show is saved at home and by enough of the shard's [Panel], and
//   - a round of questions that began after its call came is over.
//
// A [Tally] says which mark each answer waits for, an [Asker] is the shard's part, and a [Relay] carries rounds
// through a large cluster. None has a clock, socket or goroutine: they are given the time, and speak through a [Post].
// All their waits are in waits.go. journal/decisions/marks.md has the reasons, and package model/marks the search.
package rollback
