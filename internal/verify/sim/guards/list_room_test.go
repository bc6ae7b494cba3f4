package guards

// The guards of the verdict on whether a shard can write, and of the way out of a full disk.
var roomGuards = []guard{
	{
		name:    "safe-to-counts-only-witnesses-that-save",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `would lack witnesses: it is called safe`,
	},
	{
		name:    "safe-to-counts-no-nearly-full-disk",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `two are nearly full: it is called safe`,
	},
	{
		name:    "move-takes-no-disk-below-its-mark",
		test:    test{"internal/daemon/admin", "TestTheRoomThatAShardIsTakenToHave"},
		symptom: `moves may bring`,
	},
	{
		name:    "rehearsal-counts-only-machines-that-save",
		test:    test{"internal/daemon/witness", "TestARehearsalSaysWhetherWritesWouldGoOn"},
		symptom: `it says that writes would go on`,
	},
	{
		name:    "rehearsal-finds-stand-ins-for-own-folder",
		test:    test{"internal/daemon/witness", "TestARehearsalSaysWhetherWritesWouldGoOn"},
		symptom: `it says that writes would go on`,
	},
	{
		name:    "low-disk-gives-garbage-back-with-no-room",
		test:    test{"store/diskstore", "TestStoresThatHaveFilledOneDiskGetTheirRoomBack"},
		symptom: `the disk stays full`,
	},
	{
		name:    "low-disk-is-told-with-the-next-mail",
		test:    test{"internal/verify/sim", "TestALeaderHearsOfLowDisksWithinOneWrite"},
		symptom: `a second write is taken`,
	},
	{
		name:    "claims-leave-the-cleaners-room",
		test:    test{"store/diskstore", "TestStoresThatHaveFilledOneDiskGetTheirRoomBack"},
		symptom: `the disk stays full`,
	},
	{
		name:    "disk-hole-spares-what-a-reader-holds",
		test:    test{"store/diskstore", "TestAHoleSparesWhatIsBeingRead"},
		symptom: `deleted during a read is lost`,
	},
}
