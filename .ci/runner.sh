# Sourced by .ci/run and .ci/gate: runs stages side by side, and reports on them.

. .ci/scratch.sh

lint_version=v2.16.0
tools="$PWD/bin/golangci-lint-$lint_version"
[ -x "$tools/golangci-lint" ] || GOBIN="$tools" go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$lint_version"
export PATH=$tools:$PATH

mapfile -t cores < <(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
logs=$(mktemp -d)
# The output of each stage that fails stays here until the next run, with the pictures of its browser tests.
failures=$PWD/bin/failures
rm -rf "$failures"
touch "$logs/.all" "$logs/.times"
export logs failures core_list="${cores[*]}" cores_per_stage=4 started=$EPOCHSECONDS

# run_stage NAME COMMAND [PREFIX...] runs one stage, under a prefix such as taskset.
run_stage() {
	local outcome=passed began=$((EPOCHSECONDS - started)) TIMEFORMAT='%0R %0U %0S' wall user system
	local -x HARBORLINE_FAILURES=$failures/$1
	{ time "${@:3}" bash -euo pipefail -c "$2" >"$logs/$1" 2>&1 </dev/null || outcome=FAILED; } 2>"$logs/$1.time"
	read -r wall user system < <(tail -n 1 "$logs/$1.time")
	{
		flock 1
		printf '\n== %s %s in %d s\n' "$1" "$outcome" "$wall"
		grep -v 'no test files' "$logs/$1" || true
		printf '%-20s %-7s %7d %7d %7d\n' "$1" "$outcome" "$began" "$wall" $((user + system)) >>"$logs/.times"
	} >>"$logs/.all"
	echo "$1 $outcome in $wall s, with $((user + system)) s of CPU"
	[ "$outcome" = passed ] || { mkdir -p "$HARBORLINE_FAILURES" && cp "$logs/$1" "$HARBORLINE_FAILURES/output.txt" && false; }
}

# run_on_own_cores NAME COMMAND runs a stage on the cores of its slot, which xargs names.
run_on_own_cores() {
	local all own
	read -ra all <<<"$core_list"
	own=("${all[@]:slot*cores_per_stage:cores_per_stage}")
	run_stage "$1" "$2" taskset -c "$(IFS=, && echo "${own[*]}")"
}

export -f run_stage run_on_own_cores

# deal AT_ONCE RUNNER PATTERN runs those of the stages on standard input whose names match.
deal() {
	{ grep -E "^[^ ]*($3)" || true; } | sed 's/ /\n/' |
		xargs -r -d '\n' -n 2 -P "$1" --process-slot-var=slot bash -c "$2"' "$@"' stage
}

# report STATUS prints each stage's output, then its times, and exits.
report() {
	local status=$1
	cat "$logs/.all"
	printf '\n%-20s %-7s %7s %7s %7s\n' stage outcome 'from s' 'wall s' 'CPU s'
	sort -k4,4nr "$logs/.times" | awk -v wall=$((EPOCHSECONDS - started)) -v cores=${#cores[@]} \
		'{ print; cpu += $5 } END { printf "%d stages took %d s, and %d s of CPU on %d cores\n\n", NR, wall, cpu, cores }'
	if grep '^== .* FAILED' "$logs/.all"; then
		echo "their output is in $failures"
		exit 1
	fi
	[ "$status" = 0 ] || { echo "some stages did not end" && exit 1; }
	echo "every stage passed"
	exit 0
}
