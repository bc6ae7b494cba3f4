package platform

import "context"

// A ClockCheck returns the answer to [ClockPath]. Its calls do not overlap.
type ClockCheck = func(context.Context) (ahead int64, _ error)
