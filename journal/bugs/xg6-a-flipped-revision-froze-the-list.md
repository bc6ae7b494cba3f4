# XG6. A flipped revision froze the list of machines

**Found** by a model tester. In one seed's answer, revision 1 became 9. Every machine took that up, and then refused the catalog's own lists as older, so none could join.

The cause, the fix, its cost and the test are those of [XG5](xg5-flipped-counts-condemned-sound-disks.md).

A false revision that an earlier release has stored is not undone. It lasts until the catalog's passes it.
