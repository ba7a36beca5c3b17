package auth

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReload(t *testing.T) {
	const old, fresh = "the-old-token-0123456789", "the-new-token-0123456789"
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	write := func(name, text string) { must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	must(t, Create(dir, nil))
	write(tokensFile, "write "+old)
	g, err := Open(dir)
	must(t, err)
	settle := func(problems int) {
		t.Helper()
		g.reload(log)
		g.reload(log)
		if errs := g.ReloadErrors(); len(errs) != problems {
			t.Fatalf("want %d problems, not %v", problems, errs)
		}
	}
	describes := func(token, want string) {
		t.Helper()
		if got := g.Identify(token).At("10.0.0.1:99"); got != want+" at 10.0.0.1" {
			t.Fatalf("the caller is %q, not %s", got, want)
		}
	}
	number := g.Identify(old).Number

	write(tokensFile, "") // as an editor leaves it for a moment
	g.reload(log)
	describes(old, "token 1")

	write(tokensFile, "\ufeffadmin "+fresh+" modération # from Windows\r\nwrite "+old+" shop\r\n")
	settle(0)
	describes(fresh, "modération")
	describes("user:"+old, "shop")
	kept := g.Identify(old).Number
	if other := g.Identify(fresh).Number; kept != number || other == number {
		t.Errorf("the old token's number went from %d to %d, and the new one has %d", number, kept, other)
	}

	write(tokensFile, "root "+fresh)
	settle(1)
	describes(old, "shop")
	if text := g.ReloadErrors()[0].Error(); !strings.Contains(text, "line 1") || strings.Contains(text, fresh) {
		t.Errorf("the problem is %q", text)
	}

	first, elsewhere := g.NodeCertificate(), t.TempDir()
	must(t, Create(elsewhere, nil))
	copyIn := func(name string) { must(t, os.Rename(filepath.Join(elsewhere, name), filepath.Join(dir, name))) }
	copyIn(NodeFile)
	copyIn(NodeKeyFile)
	write(tokensFile, "admin "+fresh)
	settle(1)
	describes(old, "an unknown token")
	if g.NodeCertificate() != first {
		t.Fatal("another authority's certificate was put in force")
	}

	must(t, Create(dir, nil))
	settle(0)
	if g.NodeCertificate() == first {
		t.Fatal("the renewed certificate is not in force")
	}
	copyIn(CAFile)
	settle(1)
}
