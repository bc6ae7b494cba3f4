package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Deployment is a state machine that the cluster's groups run, and the version at
// which a new group starts. That is not the newest that the workers have: a group made
// while a new program is being tried must not stand in the way of going back.
// Nor is it ever below the machine's least: see state.Release.
type Deployment struct {
	Name    string
	Version uint32
}

// maxDeployments keeps their list within one value and one answer.
const maxDeployments = 256

func (d Deployment) write(w *codec.Writer) {
	w.String(d.Name)
	w.Uint(uint64(d.Version))
}

func readDeployment(r *codec.Reader) Deployment {
	d := Deployment{r.String(), uint32(r.Uint())}
	if d.Name == "" || len(d.Name) > state.MaxName || d.Version == 0 {
		r.Fail()
	}
	return d
}

func encodeDeployments(list []Deployment) []byte {
	var w codec.Writer
	for _, d := range list {
		d.write(&w)
	}
	return w
}

func decodeDeployments(data []byte) ([]Deployment, error) {
	var list []Deployment
	r := codec.NewReader(data)
	for r.Len() > 0 {
		list = append(list, readDeployment(&r))
	}
	return list, r.Err()
}

// describe lists a program's machines, each at its newest version. Those that have a least one follow again, at that.
func describe(p state.Program) []byte {
	var newest, least []Deployment
	for _, r := range p {
		newest = append(newest, Deployment{r.Name, r.Newest})
		if r.Least != 0 {
			least = append(least, Deployment{r.Name, r.Least})
		}
	}
	return encodeDeployments(append(newest, least...))
}

// leastOf returns the least version of a machine in what describe has listed, or 0.
func leastOf(program []Deployment, name string) uint32 {
	rest := program[find(program, name)+1:]
	if i := find(rest, name); i >= 0 {
		return rest[i].Version
	}
	return 0
}

// find returns the place of a name in the list, or -1. The empty name is the first that is not built in.
func find(list []Deployment, name string) int {
	return slices.IndexFunc(list, func(d Deployment) bool { return d.Name == name || name == "" && !group.BuiltIn(d.Name) })
}

// deploy returns the deployment with d's name. If there is none, d becomes it.
func deploy(tx state.Tx, d Deployment) (Deployment, error) {
	stored, _ := tx.Get(keyMachines)
	list, err := decodeDeployments(stored)
	if err != nil {
		return d, err
	}
	if i := find(list, d.Name); i >= 0 {
		return list[i], nil
	}
	if len(list) == maxDeployments {
		return d, errors.New("the cluster runs too many state machines")
	}
	tx.Put(keyMachines, encodeDeployments(append(list, d)))
	return d, nil
}

// applyUpgrade raises the version at which a machine's new groups start.
func applyUpgrade(tx state.Tx, command []byte) error {
	r := codec.NewReader(command[1:])
	d := readDeployment(&r)
	stored, _ := tx.Get(keyMachines)
	list, err := decodeDeployments(stored)
	if err := errors.Join(r.Err(), err); err != nil {
		return err
	}
	i := find(list, d.Name)
	if i < 0 {
		return fmt.Errorf("no group runs the state machine %q", d.Name)
	}
	list[i].Version = max(list[i].Version, d.Version)
	tx.Put(keyMachines, encodeDeployments(list))
	return nil
}

// Deployments lists the state machines of the cluster's groups, the first one first.
func (c *Client) Deployments(ctx context.Context) ([]Deployment, error) {
	deployed, _, err := c.DeploymentsAndProgram(ctx)
	return deployed, err
}

// DeploymentsAndProgram returns the catalog's list and the worker program's. It first raises any that is below its machine's least version.
func (c *Client) DeploymentsAndProgram(ctx context.Context) (deployed, program []Deployment, err error) {
	if deployed, err = c.readDeployments(ctx, scope); err != nil {
		return nil, nil, err
	}
	if program, err = c.readDeployments(ctx, scopeProgram); err != nil {
		return nil, nil, err
	}
	for i, d := range deployed {
		if least := leastOf(program, d.Name); d.Version < least {
			deployed[i].Version = least
			if err := c.Upgrade(ctx, deployed[i]); err != nil {
				return nil, nil, err
			}
		}
	}
	return deployed, program, nil
}

func (c *Client) readDeployments(ctx context.Context, scope string) ([]Deployment, error) {
	answer, err := c.call(ctx, mail.Read, state.Command{Scope: scope})
	if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	return decodeDeployments(answer)
}

// Upgrade has a machine's new groups start at a version, unless they start at a higher.
func (c *Client) Upgrade(ctx context.Context, d Deployment) error {
	w := codec.Writer{byte(opUpgrade)}
	d.write(&w)
	return c.write(ctx, w)
}

// resolve returns what new groups of a machine are to run. The workers' program has a
// say only about a machine that no group runs yet, so starting the wrong one changes
// nothing here.
//
// The first machine to be listed is the default for good. So if that would not be the program's first, it returns the latter as usual.
func (c *Client) resolve(ctx context.Context, machine string) (d, usual Deployment, _ error) {
	deployed, program, err := c.DeploymentsAndProgram(ctx)
	if err != nil {
		return d, usual, err
	}
	// One that was listed only to be the default has no claim once the program has dropped it.
	if i := find(deployed, ""); i >= 0 && find(program, deployed[i].Name) < 0 && !c.Listed().hasRun(deployed[i].Name) {
		deployed = slices.Delete(deployed, i, i+1)
	}
	if first := find(program, ""); first >= 0 && first != find(program, machine) && find(deployed, "") < 0 && !group.BuiltIn(machine) {
		usual = program[first]
	}
	for _, list := range [][]Deployment{deployed, program} {
		if i := find(list, machine); i >= 0 {
			return list[i], usual, nil
		}
	}
	return d, usual, fmt.Errorf("%w: the worker program has no state machine named %.200q", ErrInvalid, machine)
}

// hasRun reports whether any entry is of a machine.
func (l *List) hasRun(machine string) bool {
	for e := range l.All() {
		if e.Machine == machine {
			return true
		}
	}
	return false
}

// checkMachine refuses names that are known to belong to groups of another machine.
func (c *Client) checkMachine(names []string, machine string) error {
	if machine == "" {
		return nil
	}
	for _, name := range names {
		if known, ok := c.Cached(name); ok && known.Machine != machine {
			return fmt.Errorf("%w: %s exists, and runs the state machine %q", ErrInvalid, name, known.Machine)
		}
	}
	return nil
}
