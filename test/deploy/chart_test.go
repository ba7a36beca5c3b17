// Package deploy tries the ways of installing Tidewater, as far as that can be done without containers.
package deploy

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/ports"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
)

type manifest struct {
	Metadata struct{ Name string }
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct {
			Metadata struct{ Labels map[string]string }
			Spec     struct{ Containers []container }
		}
	}
}

type container struct {
	Args      []string
	Readiness probe `yaml:"readinessProbe"`
	Liveness  probe `yaml:"livenessProbe"`
}

type probe struct {
	Get struct{ Path, Scheme string } `yaml:"httpGet"`
}

// pod is a process that stands for one, with ports on loopback in place of its own address.
type pod struct {
	container
	name      string
	port      int // the first of four, which the API's follows
	isGateway bool
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// spawn runs the program until the test ends, and shows its log if the test fails.
func spawn(t *testing.T, program string, args ...string) {
	var log bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stderr, cmd.Env = &log, append(os.Environ(), "GOMAXPROCS=2")
	must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Wait() // It has been killed.
		if t.Failed() {
			t.Logf("%q:\n%s", args, &log)
		}
	})
}

func render(t *testing.T, values string) ([]byte, error) {
	helm, err := exec.LookPath("../../.tools/helm")
	if err != nil {
		helm, err = exec.LookPath("helm")
	}
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("Helm is not installed")
	}
	must(t, err)
	return exec.Command(helm, "template", "shop", "../../deploy/helm/tidewater", "--namespace", "search", "--set", values).Output()
}

func TestTheChartIsNeverInsecureByAccident(t *testing.T) {
	if _, err := render(t, "image=i,store=s"); err == nil {
		t.Error("the chart rendered without securitySecret")
	}
	if out, err := render(t, "image=i,store=s,insecure=true"); err != nil || !bytes.Contains(out, []byte("--insecure")) {
		t.Errorf("the chart does not take insecure=true: %v", err)
	}
}

func TestTheChartsCommandsStartACluster(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	dir := t.TempDir()
	secrets := filepath.Join(dir, "secrets")
	rendered, err := render(t, "image=i,securitySecret=s,store="+filepath.Join(dir, "store"))
	must(t, err)
	must(t, auth.Create(secrets, nil))
	caller, err := auth.CallerIn(secrets, auth.Admin)
	must(t, err)

	pods, addresses := podsOf(t, rendered)
	program := localtest.Build(t)
	start := func(i int) {
		p := pods[i]
		inPod := strings.NewReplacer("$(POD_NAME)", p.name, "$(POD_ZONE)", fmt.Sprint("zone-", i%3), "/var/lib/tidewater", filepath.Join(dir, p.name),
			"/etc/tidewater", secrets, "0.0.0.0:19530", ports.Loopback(p.port+4), "0.0.0.0", "127.0.0.1")
		spawn(t, program, strings.Split(addresses.Replace(inPod.Replace(strings.Join(p.Args, "\n"))), "\n")...)
	}
	kubelet := auth.Caller{TLS: caller.TLS}.HTTP() // which has no token
	passes := func(p pod, probe probe) bool {
		reply, err := kubelet.Get(strings.ToLower(probe.Get.Scheme) + "://" + ports.Loopback(p.port+1) + probe.Get.Path)
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	}

	first := slices.IndexFunc(pods, func(p pod) bool { return p.isGateway })
	gateway := pods[first]
	start(first)
	await(t, "the first pod to be live", func() bool { return passes(gateway, gateway.Liveness) })
	if passes(gateway, gateway.Readiness) {
		t.Fatal("a gateway is ready without a cluster")
	}
	for i := range pods {
		if i != first {
			start(i)
		}
	}
	for _, p := range pods {
		await(t, p.name+" to be ready", func() bool { return passes(p, p.Readiness) })
	}
	c, err := client.DialTLS(caller.TLS, caller.Token, ports.Loopback(gateway.port+4))
	must(t, err)
	useOnce(t, c)
}

// podsOf also returns what turns the pods' names in Kubernetes' DNS into their addresses here.
func podsOf(t *testing.T, rendered []byte) (pods []pod, addresses *strings.Replacer) {
	var pairs []string
	for decoder := yaml.NewDecoder(bytes.NewReader(rendered)); ; {
		var m manifest
		err := decoder.Decode(&m)
		if err == io.EOF {
			return pods, strings.NewReplacer(pairs...)
		}
		must(t, err)
		for i := range m.Spec.Replicas {
			template := m.Spec.Template
			p := pod{template.Spec.Containers[0], fmt.Sprint(m.Metadata.Name, "-", i), portstest.Take(t, 5), template.Metadata.Labels["tidewater/gateway"] == "true"}
			pods = append(pods, p)
			pairs = append(pairs, p.name+"."+m.Spec.ServiceName+".search.svc:7530", ports.Loopback(p.port))
		}
	}
}

func TestANewNodeServesItsFirstCall(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a node")
	}
	dir, port := t.TempDir(), portstest.Take(t, 5)
	api := ports.Loopback(port + 4)
	spawn(t, localtest.Build(t), "node", "--addr", ports.Loopback(port), "--api", api, "--dir", dir+"/node", "--store", dir+"/store")
	await(t, "the port to open", func() bool {
		conn, err := net.Dial("tcp", api)
		return err == nil && conn.Close() == nil
	})
	// The Go client would retry a refusal.
	reply, err := http.Post("http://"+api+"/v2/vectordb/collections/create", "application/json", strings.NewReader(`{"collectionName": "a", "dimension": 3}`))
	must(t, err)
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); !bytes.Contains(body, []byte(`"code":0`)) {
		t.Errorf("the first call got %s", body)
	}
}

func useOnce(t *testing.T, c *client.Client) {
	defer c.Close()
	listings, err := client.Create[int64](t.Context(), c, client.Spec{Name: "listings", Dim: 2})
	must(t, err)
	_, err = listings.Insert(t.Context(), client.Row[int64]{Key: 1, Vector: []float32{1, 0}})
	must(t, err)
	if got, err := listings.Count(t.Context(), client.Options{Level: client.Strong}); err != nil || got.Count != 1 {
		t.Errorf("the collection has %d rows: %v", got.Count, err)
	}
}
