package blob

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The script is given no program and no keys, so it could start nothing even without its check.
func TestTheTrialStoreDemandsInsecure(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	script := exec.CommandContext(t.Context(), "bash", "../../../scripts/object-store.sh", "127.0.0.1", "127.0.0.1", dir)
	script.Env = []string{"PATH=" + os.Getenv("PATH"), "WEED=/nonexistent/weed"}
	if out, err := script.CombinedOutput(); err == nil || !strings.Contains(string(out), "--insecure") {
		t.Errorf("it ended with %v, and said %q", err, out)
	}
}
