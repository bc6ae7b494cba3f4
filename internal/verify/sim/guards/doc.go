// Package guards proves that the simulator's checks can fail. Its test takes each
// guard out of the source in turn, and demands that a check of safety objects.
//
// The changed text exists only in the compiler's overlay, so no released program
// holds a switch that turns a guard off. The test builds the simulator once for
// each guard, and so runs only when asked:
//
//	make guards
//
// A second test measures the random search: for each guard, it counts the seeds that
// it takes to notice the removal with no story to help.
//
//	make detection
package guards
