// Manual copies everything but the program into the folder of a release archive. Run it from the repository's root:
//
//	go run ./tools/manual FOLDER
//
// An archive has no source, so the copies differ from the repository's pages in two ways: a link to a file that is
// left out becomes plain text, and the README's first commands use the archive's program.
package main

import (
	_ "embed"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// contents lists the files and folders at the repository's root that an archive has.
var contents = []string{
	"README.md", "ARCHITECTURE.md", "CHANGELOG.md", "CONTRIBUTING.md", "LICENSE", "docs", "deploy", "examples", "journal",
}

// archiveStart replaces the README's section of the same heading.
//
//go:embed start.txt
var archiveStart string

var (
	startSection = regexp.MustCompile(`(?s)\n## Start\n.*?\n## `)
	// codeOrLink matches code too, so that brackets inside it are passed over. Its groups are a link's text and target.
	codeOrLink = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`|" + `\[((?:[^\[\]]|\[[^\[\]]*\])*)\]\(([^)#\s]+)[^)]*\)`)
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./tools/manual FOLDER")
	}
	if err := copyManual(os.DirFS("."), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func copyManual(repository fs.FS, folder string) error {
	for _, root := range contents {
		err := fs.WalkDir(repository, root, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case path.Base(name) == "__pycache__": // Running an example can leave one.
				return fs.SkipDir
			case err != nil || entry.IsDir():
				return err
			}
			data, err := archived(repository, name)
			if err != nil {
				return err
			}
			target := filepath.Join(folder, name)
			if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
				return err
			}
			return os.WriteFile(target, data, 0o644)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// archived returns a file of the repository as an archive has it.
func archived(repository fs.FS, name string) ([]byte, error) {
	data, err := fs.ReadFile(repository, name)
	if err != nil || path.Ext(name) != ".md" {
		return data, err
	}
	page := string(data)
	if name == "README.md" {
		section := startSection.FindString(page)
		if section == "" {
			return nil, fmt.Errorf("%s has no section headed Start to replace", name)
		}
		page = strings.Replace(page, section, "\n"+archiveStart+"\n## ", 1)
	}
	return []byte(unlinkSource(name, page)), nil
}

// unlinkSource rewrites a page's links to files that an archive lacks. Each keeps its text, and gives the file's path in the source.
func unlinkSource(name, page string) string {
	return codeOrLink.ReplaceAllStringFunc(page, func(match string) string {
		groups := codeOrLink.FindStringSubmatch(match)
		text, target := groups[1], groups[2]
		if target == "" || strings.Contains(target, ":") {
			return match
		}
		file := path.Join(path.Dir(name), target)
		root, _, _ := strings.Cut(file, "/")
		switch {
		case slices.Contains(contents, root):
			return match
		case strings.HasSuffix(file, strings.Trim(text, "`")) && strings.ContainsAny(text, "./"):
			return "`" + file + "`" // The text was the path, or its end.
		default:
			return text + " (`" + file + "`)"
		}
	})
}
