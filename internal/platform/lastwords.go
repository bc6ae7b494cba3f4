package platform

import "strconv"

// BeforeLastWords comes before them in a Trouble. From there on, a sentence may have a customer's data.
const BeforeLastWords = ", after it wrote "

// LastWords returns the end of a Trouble that quotes what a worker wrote before it crashed.
func LastWords(words string) string { return BeforeLastWords + strconv.Quote(words) }
