package blob

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// mockAWS plays S3, instance metadata, a container's agent and STS on one loopback port.
type mockAWS struct {
	*httptest.Server

	mu           sync.Mutex // guards the rest
	issued       int        // sets of keys, of which S3 takes only the last
	life         time.Duration
	down         bool // all but S3
	roleRequests int
}

// newMockAWS also clears the environment of anything that could send a request elsewhere.
func newMockAWS(t *testing.T) *mockAWS {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "none"))
	m := &mockAWS{}
	m.Server = httptest.NewServer(m)
	t.Cleanup(m.Close)
	return m
}

func (m *mockAWS) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if strings.HasPrefix(r.URL.Path, "/bucket") {
		signed := strings.Contains(r.Header.Get("Authorization"), fmt.Sprintf("Credential=key-%d/", m.issued))
		if signed && r.Header.Get("X-Amz-Security-Token") == "session" {
			w.WriteHeader(http.StatusNoContent)
		} else {
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		}
		return
	}
	m.roleRequests++
	issue := func(format string) {
		m.issued++
		fmt.Fprintf(w, format, m.issued, time.Now().Add(cmp.Or(m.life, time.Hour)).UTC().Format(time.RFC3339))
	}
	const asJSON = `{"Code": "Success", "AccessKeyId": "key-%d", "SecretAccessKey": "secret", "Token": "session", "Expiration": %q}`
	const roles = "/latest/meta-data/iam/security-credentials/"
	switch inSession := r.Header.Get("X-aws-ec2-metadata-token") == "imdsv2"; {
	case m.down:
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.Method == http.MethodPut && r.URL.Path == "/latest/api/token":
		fmt.Fprint(w, "imdsv2")
	case inSession && r.URL.Path == roles:
		fmt.Fprint(w, "search")
	case inSession && r.URL.Path == roles+"search", r.URL.Path == "/agent" && r.Header.Get("Authorization") == "identity":
		issue(asJSON)
	case r.FormValue("WebIdentityToken") == "identity" && r.FormValue("RoleArn") == "search":
		issue(`<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>
			<AccessKeyId>key-%d</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken><Expiration>%s</Expiration>
			</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`)
	default:
		w.WriteHeader(http.StatusUnauthorized)
	}
}

func (m *mockAWS) locked(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

func (m *mockAWS) open(t *testing.T, options string) Store {
	store, err := Open("s3://bucket?endpoint=" + m.URL + options)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestS3SignsWithARolesKeysAndRenewsThem(t *testing.T) {
	identity := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(identity, []byte("identity"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, kind := range []string{"instance role", "IRSA", "pod identity"} {
		t.Run(kind, func(t *testing.T) {
			m := newMockAWS(t)
			endpoint := m.URL
			switch kind {
			case "IRSA":
				t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", identity)
				t.Setenv("AWS_ROLE_ARN", "search")
			case "pod identity":
				endpoint += "/agent"
				t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", endpoint)
				t.Setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", identity)
			}
			store := m.open(t, "&credentials=iam&iam_endpoint="+endpoint)
			expect := func(issued int) {
				t.Helper()
				err := store.Delete(t.Context(), "x")
				m.locked(func() {
					if err != nil || m.issued != issued {
						t.Fatalf("%d sets of keys were issued, not %d: %v", m.issued, issued, err)
					}
				})
			}
			expect(1)
			expect(1)
			m.locked(func() { m.issued, m.life = 2, -time.Minute }) // S3 now calls the first keys expired.
			expect(3)
			expect(3) // The third are overdue by the clock, but S3 takes them. See bug 1145.
			m.locked(func() { m.issued = 4 })
			expect(5)
			m.locked(func() { m.issued, m.down = 6, true })
			if err := store.Delete(t.Context(), "x"); err == nil || !strings.Contains(err.Error(), "IAM role") {
				t.Errorf("without keys, got %v", err)
			}
		})
	}
}

func TestARolesKeysAreUsedWhileTheyCannotBeRenewed(t *testing.T) {
	m := newMockAWS(t)
	store := m.open(t, "&credentials=iam&iam_endpoint="+m.URL)
	first := store.Delete(t.Context(), "x")
	m.locked(func() { m.down = true })
	store.(*s3Store).keys.Expire()
	second := store.Delete(t.Context(), "x")
	m.locked(func() { m.roleRequests = 0 })
	err := cmp.Or(first, second, store.Delete(t.Context(), "x"))
	m.locked(func() {
		if err != nil || m.roleRequests > 0 {
			t.Errorf("after a failed renewal came %d more requests for keys: %v", m.roleRequests, err)
		}
	})
}

// See bug 1145.
func TestOverdueKeysAreKeptAndRenewedAtIntervals(t *testing.T) {
	m := newMockAWS(t)
	m.life = -time.Minute
	role := &roleKeys{IAM: &credentials.IAM{Endpoint: m.URL, Client: m.Client()}}
	var ahead time.Duration
	role.CurrentTime = func() time.Time { return time.Now().Add(ahead) }
	keys := credentials.New(role)
	for i, step := range []struct {
		due, down bool
		want      string
	}{{want: "key-1"}, {due: true, want: "key-2"}, {due: true, down: true, want: "key-2"}, {due: true, want: "key-3"}} {
		m.locked(func() { m.down, m.roleRequests = step.down, 0 })
		if step.due {
			ahead = roleRetryInterval + time.Second
		}
		got, err := keys.GetWithContext(nil)
		m.locked(func() {
			if err != nil || got.AccessKeyID != step.want || m.roleRequests == 0 {
				t.Fatalf("step %d gave %q after %d requests, want %s: %v", i, got.AccessKeyID, m.roleRequests, step.want, err)
			}
		})
		ahead = 0
		if keys.IsExpired() {
			t.Fatalf("after step %d, the next request would ask for keys again", i)
		}
	}
}

func TestNoRoleIsSoughtUnlessTheURLAsks(t *testing.T) {
	m := newMockAWS(t)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", m.URL+"/agent") // which any search for a role would try first
	t.Setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN", "identity")
	err := m.open(t, "").Delete(t.Context(), "x")
	m.locked(func() {
		if err == nil || m.roleRequests > 0 {
			t.Errorf("there were %d requests for a role: %v", m.roleRequests, err)
		}
	})
	for _, options := range []string{"&credentials=role", "&iam_endpoint=" + m.URL} {
		if _, err := Open("s3://bucket?endpoint=" + m.URL + options); err == nil {
			t.Errorf("%s was accepted", options)
		}
	}
}
