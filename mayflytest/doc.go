// Package mayflytest tests a state machine on the code that runs it in production.
//
// A [Group] is for most tests. It has the real Tx with its limits, request IDs and
// timers, takes well under a millisecond for a call, and its clock moves only when told.
//
// A [Network] is several of those, which send each other messages. A test can
// choose the order in which those arrive, and delete or restore a group.
//
// A [Cluster] runs inside the test, and kills its workers all the time. It has a real
// client and the HTTP API, so it also tests the code that calls the machine.
//
// All take a function that makes the machine, since each worker has its own. All run
// every call many times, on new machines and under another clock, and fail the test if
// the results differ. So they catch the order of a map, chance, time.Now, and state that
// is kept in a field. They cannot catch a package's variable that every run leaves the same.
package mayflytest
