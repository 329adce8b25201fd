PYTHON ?= python3
BIN := .venv/bin
PYTEST := pytest -q --dist loadgroup --no-loadscope-reorder
INSTALL := pip install -q --disable-pip-version-check
CORES := $(shell nproc)
FIFTH := $(shell echo $$((($(CORES) + 4) / 5)))
# Tests on real processes take about a core each, and fail now and then once two thirds of the cores are busy.
STEADY := $(shell echo $$((($(CORES) + 1) / 2)))
# Most of `make test` is pure code, so it may have both cores of a small machine.
SPARING := $(shell echo $$(($(CORES) / 2 + 1)))

.PHONY: backup-drill bytecode decay demo formats lint model pin promises sanitize search sim soak test \
	test-alone test-examples test-idle test-known test-lowest test-lowest-alone test-newest test-newest-alone \
	test-processes test-simulated test-slow test-storm test-timed

demo: .venv/.runtime
	$(BIN)/tallyhouse demo

# The pure code, and a sample of the tests on real processes. It takes under 10 minutes on two cores.
test: lint
	$(BIN)/$(PYTEST) -n $(SPARING) -m "not slow and not timed" --ignore tests/known

# All the rest. `.ci/run` runs these too.
test-slow: test-simulated test-processes test-idle test-timed test-alone test-known test-examples

# Where PYTHONDONTWRITEBYTECODE is set, each of pytest's processes would otherwise compile every test again.
bytecode: .venv/.dev
	env -u PYTHONDONTWRITEBYTECODE $(BIN)/pytest -q --collect-only >/dev/null

# These need only CPU.
SIMULATED_TESTS := tests/consensus tests/search tests/seats tests/sim
test-simulated: .venv/.dev
	$(BIN)/$(PYTEST) -n $(CORES) -m "slow and not timed" $(SIMULATED_TESTS)

# These have bounds on time, and so little beside them, or nothing.
test-timed: .venv/.dev
	$(BIN)/$(PYTEST) -n $(FIFTH) -m "timed and not timed(alone=True)"

test-alone: .venv/.dev
	$(BIN)/$(PYTEST) -m "timed(alone=True)"

# These run real processes, with cores to spare.
test-processes: .venv/.dev build/kubernetes/.built build/seaweedfs/.built
	$(BIN)/$(PYTEST) -n $(STEADY) -m "slow and not idle and not timed" \
		$(addprefix --ignore ,$(SIMULATED_TESTS) $(EXAMPLE_TESTS) tests/known)

# Helm and a Kubernetes API server for the chart's tests, from conda-forge. Without micromamba, those are skipped.
KUBERNETES := etcd=3.4.16 kubernetes-client=1.34.3 kubernetes-helm=4.2.0 kubernetes-server=1.34.3
build/kubernetes/.built:
	if hash micromamba; then \
		micromamba create -q -y -p $(CURDIR)/$(@D) -c conda-forge $(KUBERNETES) && touch $@; \
	fi

# The S3 server for tests/store, from conda-forge. Without micromamba, those tests are skipped.
build/seaweedfs/.built:
	if hash micromamba; then micromamba create -q -y -p $(CURDIR)/$(@D) -c conda-forge seaweedfs=4.18 && touch $@; fi

# These wait for minutes, and need almost no CPU.
test-idle: .venv/.dev
	$(BIN)/$(PYTEST) -n 3 -m idle

# The known issues, as expected failures.
test-known: .venv/.dev
	$(BIN)/$(PYTEST) -n $(STEADY) tests/known

# A small storm, with its audit and its bounds.
test-storm: .venv/.runtime
	mkdir -p out
	$(BIN)/tallyhouse drill scenarios/storm-small.toml --report out/storm-small.json

# Each of the next four installs a copy of the source in its own folder, so that they can be built side by side.
SOURCE := pyproject.toml README.md $(shell find src -type f ! -name '*.so' ! -name '*.pyc' ! -path '*.egg-info/*')
COPY_SOURCE = rm -rf $(@D) && mkdir -p $(@D)/source && cp -r pyproject.toml README.md src $(@D)/source
TEST_TOOLS := hypothesis jsonschema pydantic pytest pytest-timeout pytest-xdist

# The tests that lean most on libraries, with each at the lowest version that pyproject.toml allows.
LIBRARY_TESTS := tests/aggregates tests/cli tests/config tests/model tests/storage tests/upgrade tests/wire \
	tests/store tests/web --ignore tests/web/test_dashboard.py \
	tests/client/test_commands.py tests/client/test_users_data.py tests/client/test_whole_files.py \
	tests/worker/test_own_modules.py tests/worker/test_sharing.py
test-lowest: build/lowest/.built
	build/lowest/bin/$(PYTEST) -n $(STEADY) -m "not timed(alone=True)" $(LIBRARY_TESTS)

test-lowest-alone: build/lowest/.built
	build/lowest/bin/$(PYTEST) -m "timed(alone=True)" $(LIBRARY_TESTS)

build/lowest/.built: $(SOURCE) .ci/lowest.txt
	@$(COPY_SOURCE)
	$(PYTHON) -m venv $(@D)
	grep -oE '[a-z-]+>=[0-9.]+' pyproject.toml | sed 's/>=/==/' > $(@D)/versions.txt
	$(@D)/bin/$(INSTALL) -c $(@D)/versions.txt -c .ci/lowest.txt '$(@D)/source[parquet]' $(TEST_TOOLS)
	@touch $@

# The examples that need other libraries, which take long to install.
EXAMPLE_TESTS := tests/tasks/test_examples.py
test-examples: build/examples/.built
	build/examples/bin/$(PYTEST) $(EXAMPLE_TESTS)

build/examples/.built: $(SOURCE) requirements.txt
	@$(COPY_SOURCE)
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/$(INSTALL) -c requirements.txt '$(@D)/source[examples]' $(TEST_TOOLS)
	@touch $@

# The tests of what runs in users' programs, on a recent Python from conda-forge. It needs micromamba.
NEWEST_PYTHON ?= 3.15.1
test-newest: build/newest/.built
	build/newest/python/bin/$(PYTEST) -n $(STEADY) -m "not timed" tests/client tests/worker

test-newest-alone: build/newest/.built
	build/newest/python/bin/$(PYTEST) -m "timed(alone=True)" tests/client tests/worker

build/newest/.built: $(SOURCE) .ci/newest.txt
	@$(COPY_SOURCE)
	micromamba create -q -y -p $(CURDIR)/$(@D)/python -c conda-forge python=$(NEWEST_PYTHON) pip
	$(@D)/python/bin/$(INSTALL) -c .ci/newest.txt '$(@D)/source[dev]'
	@touch $@

# The native modules' tests, on a build with AddressSanitizer and UndefinedBehaviorSanitizer. It needs gcc.
# The interpreter keeps memory until it exits, so leaks are not looked for.
# A report says where the bad access was. To see where its memory was allocated too, drop malloc_context_size.
SANITIZERS := -fsanitize=address,undefined -fno-sanitize-recover=all
NATIVE_TESTS := tests/fuzz/test_parsers.py tests/storage/test_store.py tests/aggregates tests/rounds tests/gateway tests/seats tests/wire tests/relay/test_cores.py \
	tests/relay/test_kept.py tests/relay/test_spacing.py tests/relay/test_trays.py \
	tests/drill/test_desk.py tests/drill/test_steady.py
sanitize: .venv/.dev build/sanitize/.built
	PYTHONPATH=build/sanitize/installed PYTHONMALLOC=malloc ASAN_OPTIONS=detect_leaks=0:malloc_context_size=0 \
		LD_PRELOAD="$$(gcc -print-file-name=libasan.so) $$(gcc -print-file-name=libstdc++.so)" \
		$(BIN)/$(PYTEST) -n $(CORES) --capture=sys -m "not timed" $(NATIVE_TESTS)

build/sanitize/.built: $(SOURCE) | $(BIN)/python
	@$(COPY_SOURCE)
	CFLAGS="$(SANITIZERS) -g -O1" $(BIN)/$(INSTALL) --no-deps --target $(@D)/installed $(@D)/source
	@touch $@

# Whole clusters on a fake clock, network and disk: see docs/contributing/simulator.md.
SEEDS ?= 0 1999
sim: .venv/.dev
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m tests.sim.system $(SEEDS)

# Every ordered choice of DEPTH faults in a few small scenes: see tests/search/__main__.py.
DEPTH ?= 2
search: .venv/.dev
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m tests.search run --depth $(DEPTH)

lint: .venv/.dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy

# A million workers and 10,000 jobs pass through a cluster, in about 25 minutes.
decay: .venv/.dev
	$(BIN)/python -m tests.operations.decay

# 20 minutes of the full load with faults, then a table of what drifted: 32 cores, 65 GB of memory, 40 GB of disk.
soak: .venv/.runtime
	mkdir -p out/soak
	$(BIN)/tallyhouse drill scenarios/soak.toml --report out/soak/report.json --rounds out/soak/rounds.csv --usage out/soak/usage.csv; drill=$$?; \
	$(BIN)/python tools/quarters.py out/soak/rounds.csv out/soak/usage.csv && exit $$drill

# Backs up calm.toml's cluster under load, restores it, and compares every seal and contributor list on every node.
SCALE ?= 1
backup-drill: .venv/.dev
	$(BIN)/python -m tests.operations.backup_under_load --scale $(SCALE)

# Checks every promise through mixed faults, with relays and without, then at a sealing leader: 6 cores, 30 minutes.
promises: .venv/.dev
	rm -rf out/promises
	failed=0; \
	for relays in 0 2; do for trial in chaos panels queues extremes; do \
		$(BIN)/python -m tests.promises $$trial out/promises/$$trial-$$relays --faults 40 --relays $$relays || failed=1; \
	done; \
		$(BIN)/python -m tests.promises dealing out/promises/dealing-$$relays --faults 9 --relays $$relays || failed=1; \
	done; \
	$(BIN)/python -m tests.promises failover out/promises/failover --faults 200 && exit $$failed

# Checks the recovery rules exhaustively. It needs spin and gcc, 4 cores, 12 GB and about 3 minutes.
model:
	$(PYTHON) models/check.py

# Pins the schemas and replays of formats that are not yet released: see tests/upgrade/pin.py.
formats: .venv/.dev
	$(BIN)/python -m tests.upgrade.pin $(PIN)

# Pins the newest versions that pyproject.toml allows, and those of CI's other two environments.
pin:
	$(PYTHON) -m venv --clear build/pin
	build/pin/bin/pip install -q '.[dev,examples]'
	build/pin/bin/pip freeze --exclude tallyhouse > requirements.txt
	truncate -s 0 .ci/lowest.txt .ci/newest.txt
	$(MAKE) build/lowest/.built build/newest/.built
	build/lowest/bin/pip freeze --exclude tallyhouse > .ci/lowest.txt
	build/newest/python/bin/pip freeze --exclude tallyhouse > .ci/newest.txt

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Python 3.11 or newer is needed: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

BUILT_FROM := pyproject.toml requirements.txt $(shell find src -name '*.[ch]')
.venv/.runtime: $(BUILT_FROM) | $(BIN)/python
	$(BIN)/$(INSTALL) -c requirements.txt -e .
	@touch $@

.venv/.dev: $(BUILT_FROM) | $(BIN)/python
	$(BIN)/$(INSTALL) -c requirements.txt -e '.[dev]'
	@touch .venv/.runtime $@
