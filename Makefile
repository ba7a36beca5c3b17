# Needs Go, Python 3, npm and curl; the race detector needs a C compiler too.
# The tests of the Java SDK are skipped without a JDK and Maven, and the chart's without Helm, which CI=1 builds.
# Whatever else a target needs, it installs under .tools/ or a node_modules folder.

TOOLS := $(CURDIR)/.tools
PACKAGES ?= ./...
# Everything is tested as it is released. Only the race detector turns cgo on.
export CGO_ENABLED := 0

# The scheduler. ONLY="1-20 41 TestName" chooses bugs' cases and tests by name, and REPEAT runs each several times.
ONLY ?=
REPEAT ?= 1
SCHEDULE = --packages $(PACKAGES) --repeat $(REPEAT) --only $(ONLY)

.PHONY: build release check short test race regression repeat durations faults fuzz promises mutants rig vectordbbench tutorial vet lint tools promises-tools regression-tools clients clean
.DELETE_ON_ERROR:

build: ## the one binary, in bin/
	go build -o bin/tidewater ./cmd/tidewater

release: ## archives for Linux and macOS, in dist/
	scripts/release.sh dist

BASE ?= main
check: ## the inner loop: static checks, the short tests, and the regression cases nearest to what has changed since BASE
	tools/ci/run vet short regression --near $(BASE)

# The test cache would tell runs apart by their temporary folders.
short:
	env -u TMPDIR go test -short ./internal/... ./client/... ./test/houserules ./test/mutants

STAGES ?= test
test: ## every Go test, with real stock clients and a real S3 server; STAGES=all is the whole of CI
	tools/ci/run $(STAGES) $(SCHEDULE)

race: ## the tests again under the race detector, less the long ones
	tools/ci/run race $(SCHEDULE)

regression: ## each known bug's test on a real cluster
	tools/ci/run regression $(SCHEDULE)

BUSY ?= 0
STALLS ?= 1
repeat: REPEAT = 20
repeat: STAGES = test regression
repeat: ## the tests that ONLY names, 20 times each; those that share cores are stalled, unless STALLS=0, and BUSY adds busy loops
	$(if $(ONLY),,$(error name some tests, as in ONLY="TestName test_name 41"))
	tools/ci/run $(STAGES) --busy $(BUSY) $(if $(filter 0,$(STALLS)),,--stalls) $(SCHEDULE)

RESULTS ?= bin/results.jsonl
durations: ## record the last run's durations, by which the scheduler orders and packs jobs
	tools/ci/run all --record $(RESULTS)

SUITE ?= full
CLUSTERS ?= 1
faults: build $(if $(filter full,$(SUITE)),$(TOOLS)/weed) ## break real clusters under load, and check every promise; SUITE=quick is CI's part, SUITE=race looks for data races, CLUSTERS runs several side by side
	cd test/faults && $(if $(filter race,$(SUITE)),CGO_ENABLED=1,) go test -timeout 240m -suite $(SUITE) -clusters $(CLUSTERS) $(if $(filter race,$(SUITE)),,-binary $(CURDIR)/bin/tidewater)

DURATION ?= 10m
SEED ?= 0
fuzz: build ## send random valid calls to a real cluster for DURATION, and check each answer against a model; SEED repeats a run
	cd test/fuzz && go test -v -timeout 0 -duration $(DURATION) -seed $(SEED) -binary $(CURDIR)/bin/tidewater

SECONDS ?= 90
promises: build promises-tools ## check test/promises/promises.md from outside, under faults; PROFILE, SEED and SECONDS choose the runs
	TIDEWATER=bin/tidewater WEED=$(TOOLS)/weed test/promises/run suite $(SEED) $(SECONDS) $(PROFILE)

mutants: ## plant bugs one at a time, and see the checks name the promise that each breaks
	cd test/mutants && go test -v -timeout 0 -parallel $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 3) / 4 )) -run Caught -plant

SCENARIO ?= stolen
rig: build ## the large run's shape on nine cores, with a slow store and stolen time; SCENARIO is a name, flags and events (docs/rig.md)
	go build -o bin/rig ./tools/rig
	bin/rig $(SCENARIO)

vectordbbench: $(TOOLS)/vectordbbench/installed ## run VectorDBBench on a small data set; it installs 1.3 GB
	cd test/sdk && go test -v -timeout 20m -run VectorDBBench -vectordbbench $(<D)/bin/python

tutorial: build $(TOOLS)/tutorial/installed ## run docs/tutorial.md with its real model, which it downloads; CI uses recorded vectors instead
	TUTORIAL_MODEL=1 TIDEWATER=$(CURDIR)/bin/tidewater $(TOOLS)/tutorial/bin/python -B -m pytest test/regression/test_guides.py::test_tutorial

vet:
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' $(PACKAGES))); \
		test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet $(PACKAGES)

lint: vet $(TOOLS)/staticcheck $(TOOLS)/lint/installed tools/lint/node_modules/installed ## formatting, static checks, the scheduler's tests, and builds for other machines
	$(TOOLS)/staticcheck $(PACKAGES)
	tools/lint/scripts.sh $(TOOLS)/lint/bin
	tools/lint/node_modules/.bin/oxlint --deny-warnings internal/api/console/page
	tools/lint/node_modules/.bin/tsc --noEmit --strict --checkJs --allowJs --target es2024 --module preserve internal/api/console/page/console.js
	python3 -B -m unittest discover -s tools/ci
	GOOS=linux GOARCH=arm64 go build ./...
	GOOS=darwin GOARCH=arm64 go build ./...

HAS_JAVA := $(shell javac -version >/dev/null 2>&1 && command -v mvn)
tools: $(if $(CI),$(TOOLS)/helm) $(TOOLS)/weed $(TOOLS)/goclient.test $(TOOLS)/oldgo $(TOOLS)/venv/installed $(TOOLS)/llamaindex/installed test/sdk/node_modules/installed $(if $(HAS_JAVA),$(TOOLS)/java/Driver.class)
	$(if $(HAS_JAVA),,@echo "A JDK or Maven is missing. The tests of the Java SDK will be skipped.")

promises-tools: $(TOOLS)/weed $(TOOLS)/goclient.test test/sdk/node_modules/installed
	test/promises/run install

regression-tools: $(TOOLS)/goclient.test $(TOOLS)/tidewater-9c5d3a5 $(TOOLS)/tidewater-ca3a802a $(TOOLS)/tidewater-9f9d0494 clients
clients: test/sdk/node_modules/installed $(if $(HAS_JAVA),$(TOOLS)/java/Driver.class)
	TIDEWATER=unused test/regression/python test/regression/prebuild.py

clean:
	rm -rf bin dist $(TOOLS) test/sdk/node_modules tools/lint/node_modules

# Each Go tool has a module of its own, which keeps its requirements out of ours.
$(TOOLS)/weed: tools/seaweedfs/go.mod
	go -C tools/seaweedfs build -ldflags='-s -w' -o $@ github.com/seaweedfs/seaweedfs/weed
	@touch $@

$(TOOLS)/helm: tools/helm/go.mod
	go -C tools/helm build -ldflags='-s -w' -o $@ helm.sh/helm/v4/cmd/helm
	@touch $@

$(TOOLS)/staticcheck: tools/staticcheck/go.mod
	go -C tools/staticcheck build -o $@ honnef.co/go/tools/cmd/staticcheck
	@touch $@

$(TOOLS)/goclient.test: $(wildcard test/sdk/goclient/*)
	go -C test/sdk/goclient test -c -vet=off -o $@
	@touch $@

# Earlier releases, for the tests of upgrades. A checkout without their commits skips those.
$(TOOLS)/tidewater-%:
	@if git cat-file -e $*^{commit} 2>/dev/null; then \
		mkdir -p $@.src && git archive $* | tar -x -C $@.src && \
		go -C $@.src build -buildvcs=false -trimpath -o $@ ./cmd/tidewater; built=$$?; rm -rf $@.src; exit $$built; \
	fi

$(TOOLS)/oldgo: $(wildcard test/sdk/oldgo/*)
	go -C test/sdk/oldgo build -o $@
	@touch $@

$(TOOLS)/java/Driver.class: test/sdk/java/Driver.java test/sdk/java/pom.xml
	rm -rf $(@D)
	mvn --quiet --batch-mode -f test/sdk/java/pom.xml dependency:copy-dependencies -DoutputDirectory=$(@D)/lib
	javac -proc:none -cp '$(@D)/lib/*' -d $(@D) $<

$(TOOLS)/venv/installed: test/sdk/requirements.txt
# LlamaIndex needs an older pymilvus than LangChain does.
$(TOOLS)/llamaindex/installed: test/sdk/llamaindex-requirements.txt
$(TOOLS)/vectordbbench/installed: test/sdk/vectordbbench-requirements.txt
$(TOOLS)/tutorial/installed: test/regression/tutorial-requirements.txt
$(TOOLS)/lint/installed: tools/lint/requirements.txt
$(TOOLS)/venv/installed $(TOOLS)/llamaindex/installed $(TOOLS)/vectordbbench/installed $(TOOLS)/tutorial/installed $(TOOLS)/lint/installed:
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check -r $<
	@touch $@

%/node_modules/installed: %/package.json
	cd $* && npm install --no-audit --no-fund --no-package-lock --ignore-scripts --loglevel=error
	@touch $@
