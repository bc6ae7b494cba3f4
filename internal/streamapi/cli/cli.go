// Package cli has the commands that append to streams, follow them and list them.
package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/advice"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/base/wary"
	"github.com/ferrybook/mayfly/internal/streamapi"
	"github.com/ferrybook/mayfly/internal/streamapi/client"
	"github.com/ferrybook/mayfly/internal/streams"
)

// Commands returns append, tail and streams.
func Commands() []*cobra.Command {
	return []*cobra.Command{appendCommand(), tailCommand(), listCommand()}
}

// connected completes a command with the flags that say how to reach the cluster.
func connected(cmd *cobra.Command, run func(*cobra.Command, *client.Client, []string) error) *cobra.Command {
	gateways := strings.Split(cmp.Or(os.Getenv("MAYFLY_GATEWAY"), "127.0.0.1:8080"), ",")
	c := &client.Client{Gateways: func() []string { return gateways }, HTTP: &wary.Transport{Base: http.DefaultTransport}}
	cmd.Flags().StringSliceVar(&gateways, "gateway", gateways, "`URLs` of the gateways (MAYFLY_GATEWAY); their token is MAYFLY_TOKEN")
	cmd.Flags().DurationVar(&c.Patience, "timeout", 30*time.Second, "how long to keep trying each call")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		security, err := auth.FromEnv("MAYFLY_TOKEN")
		if len(gateways) == 0 {
			gateways = []string{""}
		}
		for _, g := range gateways {
			_, wrong := text.GatewayURL(g)
			err = cmp.Or(err, wrong)
		}
		if err != nil {
			return err
		}
		var once sync.Once
		c.Token, c.Retrying = security.Token, func(err error) { once.Do(func() { cmd.PrintErrf("mayfly: %v; retrying\n", err) }) }
		defer c.Watch(&wary.Transport{Base: http.DefaultTransport.(*http.Transport).Clone()})()
		if err = run(cmd, c, args); client.StatusOf(err) == http.StatusUnauthorized {
			return advice.With(err, advice.Token)
		}
		return advice.With(err, advice.Unreached(err))
	}
	return cmd
}

// takes checks that a command has a stream's path, and at most so many arguments in all.
func takes(most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 || len(args) > most {
			return fmt.Errorf("use it as: mayfly %s. For example:\n%s", cmd.Use, cmd.Example)
		}
		if strings.HasPrefix(args[0], "/") || strings.Contains(args[0], "://") {
			return fmt.Errorf("name a stream by what follows %s in its URL, as in logs/web. --gateway says where the cluster is", streamapi.Prefix)
		}
		return nil
	}
}

func isJSON(contentType string) bool { return streams.MediaType(contentType) == "application/json" }

func tailCommand() *cobra.Command {
	var from string
	var follow bool
	cmd := &cobra.Command{
		Use:   "tail STREAM",
		Short: "Print a stream, and follow it until it is closed",
		Long: `Print a stream's bytes exactly as they were appended, and then each append as it is saved.
A JSON stream is printed one message a line. Nothing is lost or repeated when a gateway or a leader dies.`,
		Example: "  mayfly tail logs/web\n  mayfly tail orders --from now | jq .total\n  mayfly tail logs/web --follow=false >web.log",
		Args:    takes(1),
	}
	cmd.Flags().StringVar(&from, "from", client.Beginning, "the `offset` to begin at, or now; -1 is the first that is kept")
	cmd.Flags().BoolVarP(&follow, "follow", "f", true, "wait for more; --follow=false stops at the present end")
	return connected(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		err := tail(cmd.Context(), c, args[0], from, follow, cmd.OutOrStdout())
		if err != nil && (!follow || cmd.Context().Err() == nil) { // a signal is how following is ended
			return fmt.Errorf("%s: %w", args[0], err)
		}
		return nil
	})
}

func tail(ctx context.Context, c *client.Client, stream, from string, follow bool, out io.Writer) error {
	for wait := false; ; wait = follow {
		page, err := c.Read(ctx, stream, from, wait)
		if err != nil {
			return err
		}
		data := page.Body
		if isJSON(page.Get("Content-Type")) {
			if data, err = linesOf(data); err != nil {
				return err
			}
		}
		if _, err := out.Write(data); err != nil || page.Closed() || page.UpToDate() && !follow {
			return err
		}
		from = page.Next()
	}
}

// linesOf puts each message of a page on a line. It parses them one by one, since the array may be a level too deep for a parser.
func linesOf(page []byte) (lines []byte, _ error) {
	rest := bytes.TrimSuffix(bytes.TrimPrefix(page, []byte("[")), []byte("]"))
	for len(rest) > 0 {
		var message json.RawMessage
		d := json.NewDecoder(bytes.NewReader(rest))
		if err := d.Decode(&message); err != nil {
			return nil, err
		}
		lines, rest = append(append(lines, message...), '\n'), bytes.TrimPrefix(rest[d.InputOffset():], []byte(","))
	}
	return lines, nil
}

func listCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "streams [PREFIX]",
		Short:   "List the streams, or those whose paths begin with a prefix",
		Example: "  mayfly streams logs/",
		Args:    cobra.MaximumNArgs(1),
	}
	return connected(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "STREAM\tBYTES\tSTATE\tTYPE")
		for query := (url.Values{"prefix": args}); ; {
			a, err := c.Do(cmd.Context(), http.MethodGet, streamapi.ListPath+"?"+query.Encode(), nil, nil)
			var page streamapi.Listing
			if err == nil {
				err = json.Unmarshal(a.Body, &page)
			}
			if err != nil {
				return err
			}
			for _, s := range page.Streams {
				state := "open"
				if s.Closed {
					state = "closed"
				}
				fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", text.Escape(s.Path), s.Bytes, state, text.Escape(s.ContentType))
			}
			if err := table.Flush(); err != nil || page.Next == "" {
				return err
			}
			query.Set("after", page.Next)
		}
	})
}
