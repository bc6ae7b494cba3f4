package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"text/tabwriter"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/gateway"
)

// TrafficPath answers GET with the Traffic.
const TrafficPath = gateway.TrafficPath

// named is how many routes each list of a Traffic has.
const named = 5

// Traffic names the routes that have had the most calls in the last 10 to 20 s, and the slowest.
// A gateway reports only the routes that stand out there, so the rest may be counted short.
type Traffic struct {
	Busiest []gateway.RouteTraffic `json:"busiest"`
	Slowest []gateway.RouteTraffic `json:"slowest"`
	// Unreachable names the gateways that did not answer.
	Unreachable []string `json:"unreachable,omitempty"`
}

func (s *Server) gatherTraffic(ctx context.Context) Traffic {
	return sumTraffic(askAll(ctx, s.roll, s.servers(topology.Gateway), call[[]gateway.RouteTraffic](s.Control, http.MethodGet, TrafficPath, nil)))
}

func sumTraffic(replies []reply[[]gateway.RouteTraffic], silent []string) Traffic {
	sums := map[string]gateway.RouteTraffic{}
	for _, from := range replies {
		for _, r := range from.value {
			was := sums[r.Route]
			r.MeanMS = (was.MeanMS*was.PerSecond + r.MeanMS*r.PerSecond) / (was.PerSecond + r.PerSecond)
			r.PerSecond, r.WorstMS = was.PerSecond+r.PerSecond, max(was.WorstMS, r.WorstMS)
			sums[r.Route] = r
		}
	}
	all := slices.Collect(maps.Values(sums))
	return Traffic{gateway.Busiest(all, named), gateway.Slowest(all, named), silent}
}

// WriteTable prints both lists, unless there have been no calls.
func (v Traffic) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	list := func(title string, routes []gateway.RouteTraffic) {
		for i, r := range routes {
			if i == 0 {
				fmt.Fprintf(t, "\nThe %s routes of late:\n", title)
			}
			fmt.Fprintf(t, "  %s\t%.1f calls/s\tmean %.0f ms\tworst %.0f ms\n", r.Route, r.PerSecond, r.MeanMS, r.WorstMS)
		}
	}
	list("busiest", v.Busiest)
	list("slowest", v.Slowest)
	return t.Flush()
}
