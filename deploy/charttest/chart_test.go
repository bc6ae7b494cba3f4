// Package charttest tests the Helm chart. It is a module of its own, so that Mayfly does not depend on Kubernetes' types.
package charttest

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	scraping "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1alpha1"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
	standards "k8s.io/pod-security-admission/api"
	admission "k8s.io/pod-security-admission/policy"
)

const release, namespace = "mayfly", "ferry" // as in the manual

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// helm runs Helm on the chart, with an image and some other values.
func helm(t *testing.T, command []string, values ...string) ([]byte, error) {
	const program = "../../bin/helm/helm"
	if _, err := os.Stat(program); err != nil {
		unable(t, "run `make helm`")
	}
	args := append(command, "../chart", "--namespace", namespace, "--set", "image=mayfly")
	for _, v := range values {
		args = append(args, "--set", v)
	}
	var complaints bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stderr, cmd.Env = &complaints, []string{"HOME=" + t.TempDir()} // which has no cluster to call
	out, err := cmd.Output()
	if err != nil {
		err = errors.New(string(out) + complaints.String())
	}
	return out, err
}

func unable(t *testing.T, why string) {
	if os.Getenv("CI") == "true" {
		t.Fatal(why)
	}
	t.Skip(why)
}

// render decodes the chart's objects as an API server would, which refuses unknown and repeated fields.
func render(t *testing.T, values ...string) (objects []runtime.Object) {
	scheme := runtime.NewScheme()
	types := runtime.NewSchemeBuilder(core.AddToScheme, apps.AddToScheme, policy.AddToScheme, monitoring.AddToScheme, scraping.AddToScheme)
	check(t, types.AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	text, err := helm(t, []string{"template", release}, values...)
	check(t, err)
	for documents := yaml.NewYAMLReader(bufio.NewReader(bytes.NewReader(text))); ; {
		document, err := documents.Read()
		if err == io.EOF {
			return objects
		}
		check(t, err)
		object, _, err := decoder.Decode(document, nil, nil)
		check(t, err)
		objects = append(objects, object)
	}
}

func all[T runtime.Object](objects []runtime.Object) (found []T) {
	for _, o := range objects {
		if o, ok := o.(T); ok {
			found = append(found, o)
		}
	}
	return found
}

// everything turns on each part of the chart.
var everything = []string{
	"monitoring.enabled=true", "monitoring.labels.release=prometheus", "service.type=LoadBalancer", "service.annotations.a=b",
	"imagePullSecrets[0].name=registry", "nodeSelector.pool=ferries", "tolerations[0].operator=Exists", "priorityClassName=high",
	"podAnnotations.a=b", "volumes.data.storageClass=fast", "settings.idle-after=1h", "stopped=true", "backup.url=s3://ferries/series", "backup.restoring=true",
}

func TestTheChartMakesValidObjectsWithRestrictedPods(t *testing.T) {
	for _, values := range [][]string{nil, everything} {
		_, err := helm(t, []string{"lint", "--strict"}, values...)
		check(t, err)
		pod := all[*apps.StatefulSet](render(t, values...))[0].Spec.Template
		restricted := standards.LevelVersion{Level: standards.LevelRestricted, Version: standards.LatestVersion()}
		judge := must(admission.NewEvaluator(admission.DefaultChecks(), nil))
		if verdict := admission.AggregateCheckResults(judge.EvaluatePod(restricted, &pod.ObjectMeta, &pod.Spec)); !verdict.Allowed {
			t.Error(verdict.ForbiddenDetail())
		}
		for _, c := range pod.Spec.Containers {
			if !*c.SecurityContext.ReadOnlyRootFilesystem {
				t.Errorf("%s may write to its root", c.Name)
			}
		}
	}
}

func TestTheChartHasEveryAlert(t *testing.T) {
	got := 0
	for _, group := range all[*monitoring.PrometheusRule](render(t, everything...))[0].Spec.Groups {
		got += len(slices.DeleteFunc(group.Rules, func(r monitoring.Rule) bool { return r.Alert == "" }))
	}
	if want := bytes.Count(must(os.ReadFile("../alerts.yml")), []byte("- alert:")); got != want {
		t.Errorf("it has %d alerts of %d", got, want)
	}
}

// Bug QF4.
func TestNoPodIsReadyWhileAMachineMayRememberItsOldAddress(t *testing.T) {
	const servers, mayfly = 30, 2 // the seconds for which each keeps an answer
	probe := all[*apps.StatefulSet](render(t))[0].Spec.Template.Spec.Containers[0].ReadinessProbe
	if probe.InitialDelaySeconds <= servers+mayfly {
		t.Errorf("a pod may be ready after %d s", probe.InitialDelaySeconds)
	}
}

// Bug QK3. The rule is the scheduler's: a zone's pods, less the fewest of any zone, may not exceed the skew.
func TestAZoneTakesTwoPodsAndNoMoreWhateverTheOthersHave(t *testing.T) {
	spread := all[*apps.StatefulSet](render(t))[0].Spec.Template.Spec.TopologySpreadConstraints[0]
	for _, zones := range [][]int32{{1, 2, 2}, {1, 2, 0}, {1, 2}, {1, 0, 0}, {2, 2}, {2, 2, 1}, {2, 1, 1, 1}, {2, 1, 1, 1, 0}} {
		fewest := slices.Min(zones)
		if len(zones) < int(*spread.MinDomains) {
			fewest = 0
		}
		if takes := zones[0]+1-fewest <= spread.MaxSkew; takes != (zones[0] < 2) {
			t.Errorf("of zones with %v pods, the first takes another: %t", zones, takes)
		}
	}
}

func TestTheChartRefusesMistakes(t *testing.T) {
	for value, want := range map[string]string{
		"image=":             "set image",
		"replicas=3":         "replicas",
		"gateways=0":         "gateways",
		"settings.tls=false": "the chart's own",
	} {
		if _, err := helm(t, []string{"template", release}, value); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s, Helm says %v", value, err)
		}
	}
}
