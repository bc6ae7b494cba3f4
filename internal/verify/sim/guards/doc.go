// Package guards proves that the tests can fail. A guard is a rule that the promises rest on.
// This package turns off each in turn, and demands that a test objects with the expected symptom.
//
//	make guards
//	make guards GUARD=fence     # only those whose names match
//
// A guard has an entry in one of the lists here, which names its test, and a marker in the source,
// above the line where the rule lives. The marker says what that line becomes without the rule:
//
//	//guard:NAME false          the condition of an if or a case, or the value that is returned,
//	                            assigned or ranged over, becomes this expression
//	//guard:NAME skip           the statement is not run
//	//guard:NAME OLD => NEW     a part of the line is replaced
//	//guard:NAME insert CODE    the code comes before the line
//
// A guard may have several markers, and a line several guards. Code that is too long for a marker
// goes in the guard's entry, and the marker calls it $1, $2 and so on. A plain `go test` fails if
// a marker has no entry, an entry has no marker or no test, or a marker does not compile.
//
// In the compiler's overlay, each marked function begins with a switch that runs a changed copy of
// its body. So one build of a package's tests serves all its guards, and no released program holds
// a switch. See journal/decisions/guards.md.
//
// A second test measures the random search: for each guard, it counts the seeds that
// it takes to notice the removal with no story to help.
//
//	make detection
package guards
