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

	"github.com/ferrybook/mayfly/internal/cluster"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A template is what the tests need of aws/template.yaml. "!Ref X" reads as "X".
type template struct {
	Parameters map[string]struct {
		Default string `yaml:"Default"`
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

// deployment returns the template, its guide, and the settings that `up` has with
// the guide's cluster file.
func deployment(t *testing.T) (tp template, guide string, s cluster.Settings) {
	text, err := os.ReadFile("aws/template.yaml")
	check(t, err)
	check(t, yaml.Unmarshal(text, &tp))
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

func TestTheTemplateOpensThePortsThatUpUsesAndNoOthers(t *testing.T) {
	tp, _, s := deployment(t)
	fullest := topology.New([]topology.Machine{{Roles: topology.Roles{Mailboxes: topology.MaxPerKind}}})
	fullest.Locate(func(_ string, offset int) string { return fmt.Sprint(":", s.BasePort+offset) })
	var mailboxes, egress []int
	for _, server := range fullest.Servers[topology.Mailbox] {
		mailboxes = append(mailboxes, portOf(server.Address))
	}
	for _, r := range tp.Resources["Workers"].Properties.Egress {
		if r.Destination == "Servers" {
			egress = append(egress, r.ports()...)
		}
	}
	if !slices.Equal(egress, mailboxes) || !slices.Equal(tp.admitted("Workers"), mailboxes) {
		t.Errorf("workers must reach the ports from %d to %d, and no others", mailboxes[0], slices.Max(mailboxes))
	}

	span := rule{From: s.BasePort, To: s.BasePort + topology.PortSpan - 1}
	want := slices.Sorted(slices.Values(append(span.ports(), s.BasePort, portOf(s.Listen)))) // the base port again, for UDP
	if !slices.Equal(tp.admitted("Servers"), want) {
		t.Errorf("servers must reach each other's ports from %d to %d, and %d", span.From, span.To, portOf(s.Listen))
	}
}

func TestTheTemplatesFunctionSuitsTheDefaults(t *testing.T) {
	tp, guide, s := deployment(t)
	worker := tp.Resources["Worker"].Properties
	if worker.Timeout != s.Lifetime.Seconds() {
		t.Errorf("a function lives for %v s, and a worker for %v", worker.Timeout, s.Lifetime)
	}
	workers := s.Routes*s.Replicas + group.Catalog.Size() // even at one node a worker
	if n, _ := strconv.Atoi(tp.Parameters["Concurrency"].Default); n < workers*4/3 {
		t.Errorf("a concurrency of %d leaves %d workers too little room for handovers", n, workers)
	}
	if url := worker.Environment.Variables[lambda.EnvStore]; url == "" || url != tp.Outputs["Store"].Value {
		t.Errorf("the function's %s is %q, which is not the servers' store", lambda.EnvStore, url)
	}
	if !strings.Contains(guide, "GOARCH="+worker.Architectures[0]+" ") {
		t.Errorf("the guide does not build for %s", worker.Architectures[0])
	}
	for name, parameter := range tp.Parameters {
		if parameter.Default == "" && !strings.Contains(guide, " "+name+"=") {
			t.Errorf("the guide gives the parameter %s no value", name)
		}
	}
}

// Servers write to the store as workers do: they provision each new route.
func TestEveryRoleInTheTemplateMayUseTheStore(t *testing.T) {
	tp, _, _ := deployment(t)
	for name, resource := range tp.Resources {
		if resource.Type == "AWS::IAM::Role" && !slices.Contains(resource.Properties.Policies, "StoreAccess") {
			t.Errorf("%s may not", name)
		}
	}
}
