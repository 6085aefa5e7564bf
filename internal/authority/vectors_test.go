package authority

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"maps"
	"os"
	"slices"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

var update = flag.Bool("update", false, "write testdata/vectors.json from the stories")

const vectorsPath = "testdata/vectors.json"

// vector is one published case. docs/reference/rules.md describes the fields.
type vector struct {
	Name     string                                  `json:"name"`
	Records  []string                                `json:"records"`
	Rejected []string                                `json:"rejected,omitempty"`
	Heads    []RecordID                              `json:"heads"`
	Live     map[RecordID]bool                       `json:"live"`
	People   map[identity.PersonID]map[ScopeID]Level `json:"people"`
	Devices  map[identity.DeviceID]deviceAnswers     `json:"devices"`
	Hosting  *hostingAnswers                         `json:"hosting,omitempty"`
	Names    map[string]string                       `json:"names"`
}

// hostingAnswers are given for the cases of rule set 3.
type hostingAnswers struct {
	Need  int                 `json:"need"`
	Hosts []identity.DeviceID `json:"hosts"`
}

type deviceAnswers struct {
	Membership string            `json:"membership"`
	Levels     map[ScopeID]Level `json:"levels"`
}

// vectorOf takes a story's answers from the oracle, not from the graph.
func vectorOf(name string, s *story) vector {
	v := vector{
		Name: name, Live: map[RecordID]bool{}, Names: map[string]string{},
		People: map[identity.PersonID]map[ScopeID]Level{}, Devices: map[identity.DeviceID]deviceAnswers{},
	}
	n := newNaive(s.g.At(0))
	for _, r := range recordsOf(s.g) {
		v.Records, n.records[r.ID()] = append(v.Records, hex.EncodeToString(r.Bytes())), r
	}
	for _, raw := range s.rejected {
		v.Rejected = append(v.Rejected, hex.EncodeToString(raw))
	}
	v.Heads = codec.SortIDs(n.heads())
	for _, r := range n.records.ofKind(KindGrant) {
		v.Live[r.ID()] = !n.dead(r, n.records)
	}
	for label, id := range s.ids {
		v.Names[id.String()] = label
	}
	for name := range s.people {
		v.People[who(name)], v.Names[who(name).String()] = n.now().levels(who(name)), name
	}
	for name := range s.devices {
		id := dev(name).ID()
		v.Devices[id], v.Names[id.String()] = deviceAnswers{n.membership(id).String(), n.now().deviceLevels(id)}, "device "+name
	}
	if len(n.records.ofKind(KindPolicy)) > 0 {
		hosts := slices.DeleteFunc(slices.Collect(maps.Keys(v.Devices)), func(id identity.DeviceID) bool { return !n.now().has(id, makesHost) })
		v.Hosting = &hostingAnswers{n.policy().Hosts, codec.SortIDs(hosts)}
	}
	return v
}

func TestVectorsAreCurrent(t *testing.T) {
	t.Parallel()
	var vectors []vector
	for _, file := range stories(t) {
		vectors = append(vectors, vectorOf(file.Name, tell(t, string(file.Data))))
	}
	text := append(must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *update {
		equal(t, "write", os.WriteFile(vectorsPath, text, 0o644), nil)
	}
	if !bytes.Equal(text, must(os.ReadFile(vectorsPath))) {
		t.Errorf("%s differs from the stories; if only a story changed, run this test with -update", vectorsPath)
	}
}

// TestVectors uses the file as another implementation would.
func TestVectors(t *testing.T) {
	var vectors []vector
	equal(t, "decode", json.Unmarshal(must(os.ReadFile(vectorsPath)), &vectors), nil)
	for _, v := range vectors {
		t.Run(v.Name, func(t *testing.T) {
			t.Parallel()
			v.check(t, v.load(t))
		})
	}
}

func (v vector) load(t *testing.T) *Graph {
	var records []*Record
	for _, text := range v.Records {
		records = append(records, must(Parse(must(hex.DecodeString(text)))))
	}
	g := must(New(records[0]))
	equal(t, "deliver", deliver(g, shuffled(records, 1), nil), nil)
	for _, text := range v.Rejected {
		r, err := Parse(must(hex.DecodeString(text)))
		if err == nil {
			err = g.Add(r)
		}
		equal(t, "refused", errors.Is(err, ErrMalformed), true)
	}
	return g
}

func (v vector) check(t *testing.T, g *Graph) {
	sameIDs(t, "Heads", g.Heads(), v.Heads)
	if v.Hosting != nil {
		equal(t, "the policy's need", g.Policy().Hosts, v.Hosting.Need)
		sameIDs(t, "Hosts", g.Hosts(), v.Hosting.Hosts)
	}
	for id, want := range v.Live {
		equal(t, "Live of "+v.Names[id.String()], g.Live(id), want)
	}
	for _, scope := range g.Scopes() {
		for id, levels := range v.People {
			equal(t, "Level of "+v.Names[id.String()], g.Level(id, scope), levels[scope])
		}
		for id, want := range v.Devices {
			equal(t, "Level of "+v.Names[id.String()], g.DeviceLevel(id, scope), want.Levels[scope])
			equal(t, "Membership", g.Membership(id).String(), want.Membership)
		}
	}
}
