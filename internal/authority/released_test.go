package authority

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"harborline/internal/base/codec"
)

// lastReleased is the latest rule set that a release has had.
const lastReleased = 4

// releasedCase is a set of records, with the answers that the release of its rule set gave.
// Nothing writes these files again: peers that ran a release have acted on its answers, so a new rule goes into a new set.
type releasedCase struct {
	// Records has each after its past. Not all are signed.
	Records [][]byte `json:"records"`
	// Refused were offered too, and are not well formed.
	Refused [][]byte   `json:"refused"`
	Void    []RecordID `json:"void"`
	Answers []string   `json:"answers"`
}

func TestReleasedRuleSetsGiveTheAnswersThatTheyGave(t *testing.T) {
	for rules := Rules; rules <= lastReleased; rules++ {
		t.Run(fmt.Sprint("set ", rules), func(t *testing.T) {
			t.Parallel()
			file := must(os.Open(fmt.Sprintf("testdata/released/set%d.json.gz", rules)))
			defer file.Close()
			var cases []releasedCase
			equal(t, "decode", json.NewDecoder(must(gzip.NewReader(file))).Decode(&cases), nil)
			equal(t, "has cases", len(cases) > 0, true)
			for i, c := range cases {
				got := answersOf(c.graph(t))
				equal(t, "how many answers", len(got), len(c.Answers))
				for j, want := range c.Answers {
					equal(t, fmt.Sprint("an answer of case ", i), got[j], want)
				}
			}
		})
	}
}

func (c releasedCase) graph(t *testing.T) *Graph {
	g := must(New(must(ParseTrusted(c.Records[0]))))
	for _, raw := range c.Records[1:] {
		r, add := must(ParseTrusted(raw)), g.Add
		if slices.Contains(c.Void, r.ID()) {
			add = g.AddVoid
		}
		equal(t, "add", add(r), nil)
	}
	for _, raw := range c.Refused {
		equal(t, "refused", g.Add(must(ParseTrusted(raw))) != nil, true)
	}
	return g
}

// answersOf returns a line for the space, and one for each record and each late cut.
func answersOf(g *Graph) []string {
	lines := []string{fmt.Sprintf("rules %d, owners %.8s, hosts %.8s, learners %.8s, relays %.8s, need %d, lease %d",
		g.Rules(), g.Owners(), g.Hosts(), g.Learners(), g.Relays(), g.Policy().Hosts, g.Lease())}
	for _, r := range recordsOf(g) {
		line := fmt.Sprintf("%s %.8s: late by %.8s, disputed %t", r.Kind(), r.ID(), codec.SortIDs(g.Enders(r)), g.Disputed(r.ID()))
		if x, isGrant := g.Describe(r.ID()); isGrant {
			line += fmt.Sprintf(", live %t, until %d, heir %.8s, renewed by %.8s, no history %t", g.Live(x.ID), x.Until, g.Heir(x.ID), x.RenewedBy, x.NoHistory)
			for _, chain := range g.Devices(x.To.Person) {
				line += fmt.Sprintf(", kept %t", g.HasKept(chain.Device(), x.Scope, x.Level, []RecordID{x.ID}))
			}
		} else if device := r.Chain().Device(); r.Kind() <= KindDevice {
			line += fmt.Sprintf(", %s, removal %.8s", g.Membership(device), g.Removal(device))
			for _, scope := range g.Scopes() {
				line += fmt.Sprintf(", %s", g.DeviceLevel(device, scope))
			}
		}
		lines = append(lines, line)
	}
	for _, late := range g.LateCuts() {
		lines = append(lines, fmt.Sprintf("the late cut %.8s costs %d grants", late.Cut.ID, len(late.Lost)))
	}
	return lines
}
