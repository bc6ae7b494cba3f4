package deploy_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v4"

	"github.com/ferrybook/mayfly/internal/daemon"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A template is what the tests need of aws/template.yaml. "!Ref X" reads as "X".
type template struct {
	Parameters map[string]struct {
		Default *string `yaml:"Default"`
	} `yaml:"Parameters"`
	Resources map[string]struct {
		Type       string `yaml:"Type"`
		Properties struct {
			Ingress       rule     `yaml:",inline"`
			Egress        []rule   `yaml:"SecurityGroupEgress"`
			Policies      []string `yaml:"ManagedPolicyArns"`
			Timeout       float64  `yaml:"Timeout"`
			Architectures []string `yaml:"Architectures"`
			Environment   struct {
				Variables map[string]string `yaml:"Variables"`
			} `yaml:"Environment"`
			Policy struct {
				Statements []struct {
					Resource string `yaml:"Resource"`
				} `yaml:"Statement"`
			} `yaml:"PolicyDocument"`
		} `yaml:"Properties"`
	} `yaml:"Resources"`
	Outputs map[string]struct {
		Value string `yaml:"Value"`
	} `yaml:"Outputs"`
}

type rule struct {
	Group       string `yaml:"GroupId"`
	Source      string `yaml:"SourceSecurityGroupId"`
	Destination string `yaml:"DestinationSecurityGroupId"`
	From        int    `yaml:"FromPort"`
	To          int    `yaml:"ToPort"`
}

func (r rule) ports() (ports []int) {
	for p := r.From; p <= r.To; p++ {
		ports = append(ports, p)
	}
	return ports
}

// admitted returns the servers' ports that a security group may reach, in order.
func (tp template) admitted(source string) (ports []int) {
	for _, resource := range tp.Resources {
		if r := resource.Properties.Ingress; r.Group == "Servers" && r.Source == source {
			ports = append(ports, r.ports()...)
		}
	}
	slices.Sort(ports)
	return ports
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// choose settles the template's conditions, given those that hold, and puts in the variables of each !Sub. It returns nil for what is left out.
func choose(n *yaml.Node, holds ...string) *yaml.Node {
	switch {
	case n.Tag == "!Sub" && n.Kind == yaml.SequenceNode:
		for variable := range slices.Chunk(choose(n.Content[1], holds...).Content, 2) {
			n.Content[0].Value = strings.ReplaceAll(n.Content[0].Value, "${"+variable[0].Value+"}", "${"+variable[1].Value+"}")
		}
		return n.Content[0]
	case n.Tag == "!If" && slices.Contains(holds, n.Content[0].Value):
		return choose(n.Content[1], holds...)
	case n.Tag == "!If":
		return choose(n.Content[2], holds...)
	case n.Value == "AWS::NoValue":
		return nil
	}
	width := 1
	if n.Kind == yaml.MappingNode {
		width = 2
	}
	var kept []*yaml.Node
	for part := range slices.Chunk(n.Content, width) {
		value := choose(part[width-1], holds...)
		if width == 2 && part[0].Value == "Condition" && value.Kind == yaml.ScalarNode && !slices.Contains(holds, value.Value) {
			return nil
		}
		if value != nil {
			kept = append(append(kept, part[:width-1]...), value)
		}
	}
	n.Content = kept
	return n
}

// eachStore runs a test of the stack with each kind of store.
func eachStore(t *testing.T, test func(t *testing.T, disks bool)) {
	t.Run("disks", func(t *testing.T) { test(t, true) })
	t.Run("DynamoDB", func(t *testing.T) { test(t, false) })
}

// deployment returns the template, its guide, and the settings that `up` has with
// the guide's cluster file.
func deployment(t *testing.T, disks bool) (tp template, guide string, s daemon.Settings) {
	text, err := os.ReadFile("aws/template.yaml")
	check(t, err)
	var root yaml.Node
	check(t, yaml.Unmarshal(text, &root))
	check(t, choose(&root, map[bool]string{true: "OnDisks", false: "OnDynamo"}[disks]).Decode(&tp))
	text, err = os.ReadFile("../docs/operate/aws.md")
	check(t, err)

	file := regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(text)[1]
	path := filepath.Join(t.TempDir(), "cluster.toml")
	check(t, os.WriteFile(path, file, 0o600))
	flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
	s.Bind(flags)
	check(t, flags.Parse([]string{"--cluster", path}))
	check(t, s.Complete(flags))
	parsed, err := topology.Parse(file)
	check(t, err)
	check(t, topology.New(parsed.Machines).Check(map[topology.Kind]string{topology.Launcher: "lambda"}))
	return tp, string(text), s
}

func portOf(address string) int {
	_, port, _ := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	return n
}

func TestTheTemplateOpensThePortsThatUpUsesAndNoOthers(t *testing.T) { eachStore(t, testPorts) }

func testPorts(t *testing.T, disks bool) {
	tp, _, s := deployment(t, disks)
	fullest := topology.New([]topology.Machine{{Host: "server", Roles: topology.Roles{Shards: topology.MaxPerKind, Mailboxes: topology.MaxPerKind}}})
	fullest.Locate(func(_ string, offset int) string { return fmt.Sprint(":", s.BasePort+offset) })
	servers := fullest.Servers[topology.Mailbox]
	if disks {
		servers = slices.Concat(fullest.Servers[topology.Store], servers)
	}
	var needed, egress []int
	for _, server := range servers {
		needed = append(needed, portOf(server.Address))
	}
	for _, r := range tp.Resources["Workers"].Properties.Egress {
		if r.Destination == "Servers" {
			egress = append(egress, r.ports()...)
		}
	}
	if slices.Sort(egress); !slices.Equal(egress, needed) || !slices.Equal(tp.admitted("Workers"), needed) {
		t.Errorf("workers must reach the ports %v, and no others", needed)
	}

	span := rule{From: s.BasePort, To: s.BasePort + topology.PortSpan - 1}
	want := slices.Sorted(slices.Values(append(span.ports(), s.BasePort, portOf(s.Listen)))) // the base port again, for UDP
	if !slices.Equal(tp.admitted("Servers"), want) {
		t.Errorf("servers must reach each other's ports from %d to %d, and %d", span.From, span.To, portOf(s.Listen))
	}
}

func TestTheTemplatesFunctionSuitsTheDefaults(t *testing.T) { eachStore(t, testFunction) }

func testFunction(t *testing.T, disks bool) {
	tp, guide, s := deployment(t, disks)
	worker := tp.Resources["Worker"].Properties
	if worker.Timeout != s.Lifetime.Seconds() {
		t.Errorf("a function lives for %v s, and a worker for %v", worker.Timeout, s.Lifetime)
	}
	workers := s.Routes*s.Replicas + group.Catalog.Size() // even at one node a worker
	if n, _ := strconv.Atoi(*tp.Parameters["Concurrency"].Default); n < workers*4/3 {
		t.Errorf("a concurrency of %d leaves %d workers too little room for handovers", n, workers)
	}
	if url := worker.Environment.Variables[lambda.EnvStore]; (url == "") != disks || url != tp.Outputs["Store"].Value {
		t.Errorf("the function's %s is %q, which is not the servers' store", lambda.EnvStore, url)
	}
	if !strings.Contains(guide, "GOARCH="+worker.Architectures[0]+" ") {
		t.Errorf("the guide does not build for %s", worker.Architectures[0])
	}
	for name, parameter := range tp.Parameters {
		if (parameter.Default == nil || *parameter.Default == "") && !strings.Contains(guide, " "+name+"=") {
			t.Errorf("the guide gives the parameter %s no value", name)
		}
	}
}

func TestTheGuidesStackKeepsItsRecordsOnDisks(t *testing.T) {
	tp, _, s := deployment(t, true)
	if list := tp.Parameters["DynamoPrefixList"].Default; list == nil || *list != "" || len(s.Stores) > 0 || s.NodesPerWorker != 0 {
		t.Error("the default is not shared workers, with shards on disks")
	}
	for name, resource := range tp.Resources {
		if strings.Contains(resource.Type, "DynamoDB") || strings.Contains(resource.Type, "S3") || len(resource.Properties.Policies) > 0 {
			t.Errorf("%s is of no use without a table", name)
		}
	}
}

// Servers write to the store as workers do: they provision each new route.
func TestEveryRoleInTheTemplateMayUseTheStore(t *testing.T) {
	tp, _, _ := deployment(t, false)
	for name, resource := range tp.Resources {
		if resource.Type == "AWS::IAM::Role" && !slices.Contains(resource.Properties.Policies, "StoreAccess") {
			t.Errorf("%s may not", name)
		}
	}
}

// Bug XF11. DynamoDB restores a backup as a new table, which no role may use, and which has no backups of its own.
func TestTheStackCanUseARestoredTable(t *testing.T) {
	text, err := os.ReadFile("aws/template.yaml")
	check(t, err)
	var root yaml.Node
	var tp template
	check(t, yaml.Unmarshal(text, &root))
	check(t, choose(&root, "OnDynamo", "HasRestoredTable", "HasRestoredBucket").Decode(&tp))
	var granted []string
	for _, s := range tp.Resources["StoreAccess"].Properties.Policy.Statements {
		granted = append(granted, s.Resource[strings.LastIndex(s.Resource, ":")+1:])
	}
	if want := []string{"table/${RestoredTable}", "${RestoredBucket}/*", "${RestoredBucket}"}; !slices.Equal(granted, want) {
		t.Errorf("its roles may use %q, want %q", granted, want)
	}
	for _, url := range []string{tp.Outputs["Store"].Value, tp.Resources["Worker"].Properties.Environment.Variables[lambda.EnvStore]} {
		if url != "dynamodb://${RestoredTable}?bucket=${RestoredBucket}" {
			t.Errorf("its store is %s", url)
		}
	}
	if _, guide, _ := deployment(t, false); !strings.Contains(guide, "PointInTimeRecoveryEnabled=true") {
		t.Error("the guide leaves a restored table with no backups")
	}
}
