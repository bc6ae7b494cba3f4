// Package heap makes a busy process's memory cheaper to touch.
//
// Our servers do a little work on each of thousands of groups or connections, all
// over their heaps. In a virtual machine a page fault or a miss in the address
// cache costs more than that work does (journal/wake-ups.md).
package heap
