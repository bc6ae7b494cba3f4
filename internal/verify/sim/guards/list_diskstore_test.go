package guards

// The guards of the disk engine.
var diskstoreGuards = []guard{
	{
		name:  "disk: a slow scan keeps what is newer",
		edits: []edit{{"store/diskstore/read.go", "if p.version == l.version {", "if true {"}},
		test:  test{"store/diskstore", "TestSlowScanKeepsWhatIsNewer"},
	},
	{
		name:  "disk: a claim fences the rest of its commit",
		edits: []edit{{"store/diskstore/commit.go", "raised[c.bid.Partition] = fence", ""}},
		test:  test{"store/diskstore", "TestAClaimFencesTheRestOfItsCommit"},
	},
	{
		name:  "disk: a copy has the same bytes",
		edits: []edit{{"store/diskstore/copies.go", "bytes.Equal(known.Value, put.Value) && ", ""}},
		test:  test{"store/diskstore", "TestOnlyACopyIsTakenForOne"},
	},
	{
		name:  "disk: nothing is a copy of a put from before another kind of write",
		edits: []edit{{"store/diskstore/copies.go", "p.recent[i].Key = p.recent[i].Key[:0]", "_ = i"}},
		test:  test{"store/diskstore", "TestOnlyACopyIsTakenForOne"},
	},
	{
		name:  "disk: a copy mends a lost value",
		edits: []edit{{"store/diskstore/copies.go", " && !s.hasLosses(c.claim.Partition)", ""}},
		test:  test{"store/diskstore", "TestACopyMendsALostValue"},
	},
	{
		name:  "disk in doubt: until a partition has been read through",
		edits: []edit{{"store/diskstore/diskstore.go", "s.doubtAll()", ""}},
		test:  test{"store/diskstore", "TestAPartitionIsInDoubtUntilItIsReadThroughAndMended"},
	},
	{
		name:  "disk in doubt: all of it, once a loss is found",
		edits: []edit{{"store/diskstore/damage.go", "s.doubtAll() //", "//"}},
		test:  test{"store/diskstore", "TestOneLossHasTheWholeDiskReadAgain"},
	},
	{
		name:  "disk in doubt: still, if a loss is found during its scrub",
		edits: []edit{{"store/diskstore/damage.go", "s.lossesFound == found", "s.lossesFound >= found"}},
		test:  test{"store/diskstore", "TestAScrubDoesNotVouchForWhatItReadBeforeALoss"},
	},
	{
		name:  "disk in doubt: all of it, if its probe fails",
		edits: []edit{{"store/diskstore/damage.go", "s.noteFailedProbe(err)", ""}},
		test:  test{"store/diskstore", "TestDamageThatTakesTheCheckpointTooIsFound"},
	},
	{
		name:  "disk in doubt: a partition whose scrub fails",
		edits: []edit{{"store/diskstore/damage.go", "s.unchecked[name] = true //", "//"}},
		test:  test{"store/diskstore", "TestAScrubThatFailsPutsItsPartitionInDoubt"},
	},
	{
		name:  "disk: a frame is synced",
		edits: []edit{{"store/diskstore/frame.go", "return f.file.sync()", "return nil"}},
		test:  test{"store/diskstore", "TestAnswersSurviveAPowerCut"},
	},
	{
		name:  "disk: values are synced before a frame names them",
		edits: []edit{{"store/diskstore/blob.go", "for _, f := range written {", "for _, f := range written[:0] {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a blob file's name is synced",
		edits: []edit{{"store/diskstore/blob.go", "if err := s.folder.sync(); err != nil {", "if false {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a log file's name is synced",
		edits: []edit{{"store/diskstore/commit.go", "err = s.folder.sync()", ""}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a checkpoint's name is synced before the log goes",
		edits: []edit{{"store/diskstore/checkpoint.go", "if err := s.folder.sync(); err != nil {", "if false {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk: nothing is committed between a checkpoint and its log",
		edits: []edit{{"store/diskstore/checkpoint.go", "\ts.rotate()\n\tall, salt, from := s.freeze(), s.log.salt, s.log.id\n", `all := s.freeze()
			s.committing.Unlock()
			s.committing.Lock()
			s.rotate()
			salt, from := s.log.salt, s.log.id
			`}},
		test: test{"store/diskstore", "TestACheckpointHoldsTheCommitsThatRaceWithIt"},
	},
	{
		name:  "disk: a restart writes its last frame again",
		edits: []edit{{"store/diskstore/recover.go", "last.file.WriteAt(frame, last.offset)", "last.file.size()"}},
		test:  test{"store/diskstore", "TestAWriteThatARestartShowsSurvivesAPowerCut"},
	},
	{
		name:  "disk: a move does not undo a write",
		edits: []edit{{"store/diskstore/clean.go", "if s.find(v.partition).index.has(v.key, v.at) {", "if true {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a walk keeps its files as they are",
		edits: []edit{{"store/diskstore/space.go", " && seg.walks == 0", ""}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: damage is not taken for a torn write",
		edits: []edit{{"store/diskstore/recover.go", "if begun {", "if begun && false {"}},
		test:  test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name:  "disk: every value that is read is checked",
		edits: []edit{{"store/diskstore/read.go", "if checksum(value) != at.sum {", "if false {"}},
		test:  test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name:  "disk: a frame that cannot be read is not the log's end",
		edits: []edit{{"store/diskstore/frame.go", "if err == io.EOF {\n\t\treturn errBadFrame", "if err != nil {\n\t\treturn errBadFrame"}},
		test:  test{"store/diskstore", "TestABadSectorInAFrameIsDamage"},
	},
	{
		name:  "disk: a lost value keeps its key",
		edits: []edit{{"store/diskstore/read.go", "return l.page, nil", "l.page.Items = slices.DeleteFunc(l.page.Items, isLost)\nreturn l.page, nil"}, {"store/diskstore/read.go", `"io"`, `"io"; "slices"`}},
		test:  test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name:  "disk: a real file is synced",
		edits: []edit{{"store/diskstore/folder_linux.go", "err := unix.Fdatasync(int(f.Fd()))", "var err error"}},
		test:  test{"store/diskstore", "TestSyncsReachTheSystem"},
	},
	{
		name:  "disk: a real folder is synced",
		edits: []edit{{"store/diskstore/folder.go", "return f.self.Sync()", "return nil"}},
		test:  test{"store/diskstore", "TestSyncsReachTheSystem"},
	},
	{
		name:  "disk: a restart cuts off a torn frame",
		edits: []edit{{"store/diskstore/recover.go", "s.log.file.Truncate(s.log.offset)", "error(nil)"}},
		test:  test{"store/diskstore", "TestATornFrameNeverComesBack"},
	},
	{
		name:  "disk: a restart syncs the names that it found",
		edits: []edit{{"store/diskstore/recover.go", "s.folder.sync(); err != nil {\n\t\treturn err\n\t}\n\tif err := s.log.file.Truncate", "s.log.file.Truncate"}},
		test:  test{"store/diskstore", "TestARestartSyncsTheNamesThatItFinds"},
	},
	{
		name:  "disk: no file is removed under a walk",
		edits: []edit{{"store/diskstore/clean.go", "seg.walks == 0 && ", ""}},
		test:  test{"store/diskstore", "TestAWalkKeepsItsDeadFiles"},
	},
	{
		name:  "disk: a file is removed only if it is still dead",
		edits: []edit{{"store/diskstore/clean.go", "if !s.isDead(seg) {", "if false {"}},
		test:  test{"store/diskstore", "TestADeadFileThatIsFilledAgainIsKept"},
	},
	{
		name:  "a file with no name confirms no write",
		edits: []edit{{"store/diskstore/folder.go", "err == nil && !os.SameFile(named, own)", "named == own"}},
		test:  test{"store/diskstore", "TestNoWriteIsConfirmedIntoAFileThatHasNoName"},
	},
	{
		name:  "a deleted file's values are copied out",
		edits: []edit{{"store/diskstore/rescue.go", "s.drain(deleted)", ""}},
		test:  test{"store/diskstore", "TestOlderFilesThatAreDeletedAreRescued"},
	},
	{
		name:  "a full disk takes the count for longer than any put",
		edits: []edit{{"store/diskstore/room.go", "s.look() >= s.needed()-s.sizes.reserve*5/8", "s.fitsMove()"}},
		test:  test{"store/diskstore", "TestAFullDiskTakesATermAndForLongerTheCount"},
	},
}
