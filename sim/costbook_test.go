package sim

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"text/tabwriter"

	"harborline/internal/base/cost"
	"harborline/internal/sync/protocol"
	"harborline/tools/crashfs"
)

var updateCosts = flag.Bool("update-costs", false, "have TestCosts write its figures to "+costFile)

const (
	costFile    = "testdata/costs.txt"
	costCommand = "go test ./sim -run TestCosts -update-costs"
	// A figure may change by this share, and by half of the last digit that the file has.
	allowedChange, rounding = 0.05, 0.0005
)

// costKinds are the columns of the file, in the order of costMeter.totals.
var costKinds = [...]string{"messages", "bytes", "socket-writes", "signed", "verified", "locks", "allocations", "versions-opened", "fsyncs"}

// costMeter counts what all the peers of a world do. The allocations include those of the simulation itself.
type costMeter struct {
	w                       *world
	messages, bytes, fsyncs uint64
	atStart                 [len(costKinds)]uint64
}

func (m *costMeter) start() {
	cost.Start()
	m.w.onFrame = func(_, _ *peer, _ protocol.Message, size int) {
		m.messages++
		m.bytes += uint64(size)
	}
	for _, p := range m.w.peers {
		p.disk.SetFault(func(op crashfs.Op, _ string) error {
			if op == crashfs.Sync || op == crashfs.SyncDir {
				m.fsyncs++
			}
			return nil
		})
	}
	m.atStart = m.totals()
}

func (m *costMeter) totals() [len(costKinds)]uint64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return [...]uint64{m.messages, m.bytes, m.w.net.writes, cost.Signing.Total(), cost.Verifying.Total(), cost.Locking.Total(),
		memory.Mallocs, cost.OpeningVersion.Total(), m.fsyncs}
}

// figures returns each count since the start, for one of so many units of work.
func (m *costMeter) figures(units int) (figures [len(costKinds)]float64) {
	for i, total := range m.totals() {
		figures[i] = float64(total-m.atStart[i]) / float64(units)
	}
	return figures
}

// costRow has a scenario's counts for one unit of its work.
type costRow struct {
	scenario, unit string
	figures        [len(costKinds)]float64
}

// changesFrom describes each figure that is too far from the one that was recorded. A gain that is not recorded could be lost again unseen.
func (r costRow) changesFrom(recorded costRow) (changes []string) {
	for i, figure := range r.figures {
		if was := recorded.figures[i]; math.Abs(figure-was) > was*allowedChange+rounding {
			changes = append(changes, fmt.Sprintf("%s for each %s went from %.3f to %.3f", costKinds[i], r.unit, was, figure))
		}
	}
	return changes
}

// costBook is the content of the file.
type costBook struct{ rows []costRow }

func readCostBook(t *testing.T) *costBook {
	t.Helper()
	text, err := os.ReadFile(costFile)
	if err != nil {
		t.Fatal(err)
	}
	book := new(costBook)
	for line := range strings.Lines(string(text)) {
		if row, ok := parseCostRow(line); ok { // A row that is damaged or in conflict counts as missing.
			book.rows = append(book.rows, row)
		}
	}
	return book
}

func parseCostRow(line string) (row costRow, ok bool) {
	fields := strings.Fields(line)
	if len(fields) != 2+len(costKinds) {
		return row, false
	}
	row.scenario, row.unit = fields[0], fields[1]
	for i, field := range fields[2:] {
		var err error
		if row.figures[i], err = strconv.ParseFloat(field, 64); err != nil {
			return row, false
		}
	}
	return row, true
}

// settle holds a scenario to its recorded figures, or replaces those if the file is being updated.
func (b *costBook) settle(t *testing.T, now costRow) {
	t.Helper()
	t.Logf("%.3f", now.figures)
	same := func(r costRow) bool { return r.scenario == now.scenario }
	var changes []string
	if at := slices.IndexFunc(b.rows, same); at < 0 {
		changes = []string{"it has no row in " + costFile}
	} else {
		changes = now.changesFrom(b.rows[at])
	}
	b.rows = append(slices.DeleteFunc(b.rows, same), now)
	if *updateCosts {
		for _, change := range changes {
			fmt.Printf("%s: %s\n", now.scenario, change)
		}
	} else if len(changes) > 0 {
		t.Errorf("%s.\nIf that is worth it, run `%s`, and give the reason in the commit.", strings.Join(changes, ";\n"), costCommand)
	}
}

func (b *costBook) write(t *testing.T) {
	t.Helper()
	text := bytes.NewBufferString("# What all peers together spend on one unit of work. TestCosts fails if a figure changes by over 5%.\n" +
		"# To record a gain, or a cost that is worth it: " + costCommand + "\n")
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "scenario\tunit\t%s\n", strings.Join(costKinds[:], "\t"))
	for _, row := range b.rows {
		fmt.Fprintf(table, "%s\t%s", row.scenario, row.unit)
		for _, figure := range row.figures {
			fmt.Fprintf(table, "\t%.3f", figure)
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(costFile, text.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAChangeOfOverFivePercentFails(t *testing.T) {
	recorded, _ := parseCostRow("peak delivery 100 100 100 100 0 0 1 1 1")
	now, _ := parseCostRow("peak delivery 105 105.1 94.9 95 0.0004 0.002 1 1 1")
	want := []string{
		"bytes for each delivery went from 100.000 to 105.100",
		costKinds[2] + " for each delivery went from 100.000 to 94.900",
		"locks for each delivery went from 0.000 to 0.002",
	}
	if got := now.changesFrom(recorded); !slices.Equal(got, want) {
		t.Errorf("the changes are %q", got)
	}
}
