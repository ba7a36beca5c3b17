package houserules

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/golden"
)

// manual calls visit with the README and each page under docs/.
func manual(t *testing.T, visit func(name, text string)) {
	t.Helper()
	files(t, ".md", func(name string, text []byte) {
		if name == "README.md" || strings.HasPrefix(name, "docs/") {
			visit(name, string(text))
		}
	})
}

// commands holds the flags of each of the program's commands, by a path such as "tidewater bans list".
type commands map[string][]string

func programCommands(t *testing.T) commands {
	all := commands{}
	for _, line := range golden.Read(t, "../../cmd/tidewater/testdata/commands.golden") {
		path, flags, _ := strings.Cut(line, " --")
		all[path] = strings.Fields("--" + flags)
	}
	return all
}

var (
	// A piece of code is a fenced block, an indented line or a span.
	pieceOfCode = regexp.MustCompile("(?m)(?s:```.*?```)|^    .*|`[^`\n]*`")
	// An invocation runs from the program's name, where a shell would take it for a command, to the end of that command.
	invocation = regexp.MustCompile("(?m)(?:^\\s*|[`\"(]|[$|&;] |=\\S* |bin/|\\./|run \\S*/)tidewater ([^\n`|;&#)]*)")
	flagWord   = regexp.MustCompile(`(?:^|[\s\[])(--[a-z][a-z0-9-]*)`)
	lowerWord  = regexp.MustCompile(`^[a-z][a-z-]*$`)
)

// unknown returns the commands and flags that a page shows and the program lacks.
func (c commands) unknown(page string) (lacking []string) {
	for _, piece := range pieceOfCode.FindAllString(strings.ReplaceAll(page, "\\\n", " "), -1) {
		// Prose often leaves the program's name out, as in `restore --list-held`.
		if words := strings.Fields(piece); piece[0] == '`' && len(words) > 1 && c["tidewater "+words[0][1:]] != nil {
			piece = "`tidewater " + piece[1:]
		}
		for _, match := range invocation.FindAllStringSubmatch(piece, -1) {
			lacking = append(lacking, c.unknownIn(match[1])...)
		}
	}
	return lacking
}

func (c commands) unknownIn(arguments string) (lacking []string) {
	path, words := "tidewater", strings.Fields(arguments)
	for len(words) > 0 && c[path+" "+words[0]] != nil {
		path, words = path+" "+words[0], words[1:]
	}
	// These two take nothing but a command.
	if (path == "tidewater" || path == "tidewater bans") && len(words) > 0 && lowerWord.MatchString(words[0]) {
		return []string{path + " " + words[0]}
	}
	for _, flag := range flagWord.FindAllStringSubmatch(arguments, -1) {
		if !slices.Contains(c[path], flag[1]) {
			lacking = append(lacking, path+" "+flag[1])
		}
	}
	return lacking
}

func TestTheManualShowsOnlyRealCommands(t *testing.T) {
	program := programCommands(t)
	manual(t, func(name, text string) {
		for _, shown := range program.unknown(text) {
			t.Errorf("%s shows `%s`, which the program lacks", name, shown)
		}
	})
}

func TestWrongCommandsAreFound(t *testing.T) {
	page := "Run `tidewater drian a`, `tidewater bans list a --json` or `restore --held`.\n\n" +
		"    $ tidewater drain a --undo \\\n        --raise | sort --reverse\n" +
		"    useradd --system tidewater\n\n" +
		"```sh\ngo run ./cmd/tidewater up [--zone 3]\nA=1 tidewater bans show\n```\n"
	want := []string{"tidewater drian", "tidewater restore --held", "tidewater drain --raise", "tidewater up --zone", "tidewater bans show"}
	if got := programCommands(t).unknown(page); !slices.Equal(got, want) {
		t.Errorf("found %q, and want %q", got, want)
	}
}

var loneFlag = regexp.MustCompile("`(--[a-z][a-z0-9-]*)")

// A flag that is shown without its command must belong to some command.
func TestTheManualShowsOnlyRealFlags(t *testing.T) {
	known := []string{"--cacert", "--auto-compaction-retention", "--ef-search"} // of curl, etcd and VectorDBBench
	for _, flags := range programCommands(t) {
		known = append(known, flags...)
	}
	manual(t, func(name, text string) {
		if name == "docs/rig.md" { // the manual of another program
			return
		}
		for _, flag := range loneFlag.FindAllStringSubmatch(text, -1) {
			if !slices.Contains(known, flag[1]) {
				t.Errorf("%s shows %s, which no command has; if it is another program's, show it with that program's name", name, flag[1])
			}
		}
	})
}

var (
	metricName    = regexp.MustCompile(`\btidewater_[a-z0-9_]+`)
	metricLiteral = regexp.MustCompile(`"(tidewater_[a-z0-9_]+)"(?: \+ name \+ "(\w+)")?`)
	firstArgument = regexp.MustCompile(`\("([a-z0-9_]+)", "`)
	seriesSuffix  = regexp.MustCompile(`_(bucket|count|sum)$`)
)

// programMetrics returns the names of the metrics in the program's source. Some files add a prefix to
// each name, which is then the first argument of a call, before the metric's help.
func programMetrics(t *testing.T) (names []string) {
	files(t, ".go", func(name string, text []byte) {
		source := string(text)
		inProgram := strings.HasPrefix(name, "internal/") || strings.HasPrefix(name, "cmd/")
		if !inProgram || strings.HasSuffix(name, "_test.go") || !strings.Contains(source, "prometheus.") {
			return
		}
		for _, literal := range metricLiteral.FindAllStringSubmatch(source, -1) {
			if !strings.HasSuffix(literal[1], "_") {
				names = append(names, literal[1])
				continue
			}
			for _, argument := range firstArgument.FindAllStringSubmatch(source, -1) {
				names = append(names, literal[1]+argument[1]+literal[2])
			}
		}
	})
	return names
}

func TestTheManualShowsOnlyRealMetrics(t *testing.T) {
	program := programMetrics(t)
	check := func(name, text string) {
		for _, shown := range metricName.FindAllString(text, -1) {
			isFamily := strings.HasSuffix(shown, "_") // as in tidewater_query_*
			if !slices.ContainsFunc(program, func(metric string) bool {
				return metric == shown || metric == seriesSuffix.ReplaceAllString(shown, "") || isFamily && strings.HasPrefix(metric, shown)
			}) {
				t.Errorf("%s shows the metric %s, which the program lacks", name, shown)
			}
		}
	}
	manual(t, check)
	check("docs/alerts.yml", read(t, "docs/alerts.yml"))
}
