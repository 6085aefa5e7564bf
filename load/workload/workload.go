// Package workload reads, validates and scales the files that describe a load test.
package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"
)

// Seconds is a time in a workload file.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload is the content of a workload file. docs/load.md describes each field.
type Workload struct {
	Name           string    `json:"name"`
	Seed           int64     `json:"seed"`
	Duration       Seconds   `json:"duration_s"`
	CommunityPeers int       `json:"community_peers"`
	Providers      []float64 `json:"providers,omitempty"`
	Devices        int       `json:"devices"`
	People         int       `json:"people"`
	Members        int       `json:"members,omitempty"`
	Spaces         int       `json:"spaces"`
	SpaceSize      SpaceSize `json:"space_size"`
	Groups         Groups    `json:"groups_per_space"`
	PublicFraction float64   `json:"public_fraction"`
	Preload        Preload   `json:"preload"`
	BlobBytes      BlobBytes `json:"blob_bytes"`
	Writes         Writes    `json:"writes"`
	Authority      Authority `json:"authority"`
	OnlineFraction float64   `json:"online_fraction"`
	Churn          float64   `json:"churn_per_s"`
	ReplaceAfter   Seconds   `json:"replace_after_s,omitempty"`
	Links          *Links    `json:"links,omitempty"`
	Light          *Light    `json:"light,omitempty"`
	Typing         *Typing   `json:"typing,omitempty"`
	Events         []Event   `json:"events"`
}

// Links describes how the peers are connected. A role without classes has no limits.
type Links struct {
	Community   []LinkClass `json:"community"`
	Device      []LinkClass `json:"device"`
	LossPercent float64     `json:"loss_percent"`
}

// Classes returns the classes of a role. The links may be nil.
func (l *Links) Classes(role Role) []LinkClass {
	switch {
	case l == nil:
		return nil
	case role == Community:
		return l.Community
	}
	return l.Device
}

// LinkClass is a kind of link. Its share counts in proportion to those of its role's other classes.
type LinkClass struct {
	Share float64 `json:"share"`
	Up    Mbit    `json:"up_mbit"`
	Down  Mbit    `json:"down_mbit"`
}

// Mbit is a rate in millions of bits a second.
type Mbit float64

// BytesPerSecond converts m.
func (m Mbit) BytesPerSecond() float64 { return float64(m) * 1e6 / 8 }

// SpaceSize gives the number of people in a space by its rank.
type SpaceSize struct {
	Zipf float64 `json:"zipf_s"`
	Min  int     `json:"min"`
	Max  int     `json:"max"`
}

// Of returns the size of the space of a rank, counted from 1.
func (s SpaceSize) Of(rank int) int {
	return min(max(int(math.Round(float64(s.Max)/math.Pow(float64(rank), s.Zipf))), s.Min), s.Max)
}

// Groups describes the groups of each space.
type Groups struct {
	Mean     float64 `json:"mean"`
	MaxDepth int     `json:"max_depth"`
}

// Preload describes the documents that exist at the start.
type Preload struct {
	Documents        int `json:"documents"`
	BlobsPerDocument int `json:"blobs_per_document"`
	// MissedOffline has the devices that start offline leave before the documents are written.
	MissedOffline bool `json:"missed_offline,omitempty"`
}

// BlobBytes is a log-normal distribution of sizes.
type BlobBytes struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    int     `json:"max"`
}

// Writes describes the steady stream of writes.
type Writes struct {
	BlobsPerSecond      float64 `json:"blobs_per_s"`
	BlobsPerWrite       int     `json:"blobs_per_write"`
	SpaceZipf           float64 `json:"space_zipf_s"`
	DocumentZipf        float64 `json:"document_zipf_s"`
	NewDocumentFraction float64 `json:"new_document_fraction"`
	BuildsOn            Base    `json:"builds_on,omitempty"`
}

// Base is the version whose other chunks a write keeps. Empty means Preloaded.
type Base string

// The bases.
const (
	// Preloaded is the document's first version.
	Preloaded Base = "preloaded"
	// Latest is the version that the author has as current, as in a real edit.
	Latest Base = "latest"
)

// PerSecond is the rate of writes.
func (w Writes) PerSecond() float64 { return w.BlobsPerSecond / float64(max(w.BlobsPerWrite, 1)) }

// Authority describes the steady stream of grants and revocations.
type Authority struct {
	ChangesPerSecond float64 `json:"changes_per_s"`
	RevokeFraction   float64 `json:"revoke_fraction"`
}

// Kind is the kind of an event.
type Kind string

// The kinds of event.
const (
	Burst     Kind = "burst"
	Import    Kind = "import"
	Reconnect Kind = "reconnect"
	Cascade   Kind = "cascade"
	Suspend   Kind = "suspend"
	Partition Kind = "partition"
	Kill      Kind = "kill"
	Pause     Kind = "pause"
	Wipe      Kind = "wipe"
	Destroy   Kind = "destroy"
	Drain     Kind = "drain"
	Outage    Kind = "outage"
	Upgrade   Kind = "upgrade"
)

// IsFinal reports whether an event of this kind takes a community peer away for good.
func (k Kind) IsFinal() bool { return k == Destroy || k == Drain }

// Spares counts the community peers that host nothing until they take the place of one that has gone. They are the last ones.
func (w Workload) Spares() (n int) {
	for _, e := range w.Events {
		if e.Kind.IsFinal() {
			n += e.Count
		}
	}
	return n
}

// Role is what a peer is for.
type Role string

// The roles.
const (
	Community Role = "community"
	Device    Role = "device"
)

// Roles lists the roles.
func Roles() []Role { return []Role{Community, Device} }

// Event is something that happens once. Which fields count depends on the kind.
type Event struct {
	At        Seconds `json:"at_s"`
	Kind      Kind    `json:"kind"`
	For       Seconds `json:"for_s,omitempty"`
	Factor    float64 `json:"factor,omitempty"`
	Fraction  float64 `json:"fraction,omitempty"`
	SpaceRank int     `json:"space_rank,omitempty"`
	Documents int     `json:"documents,omitempty"`
	Grants    int     `json:"grants,omitempty"`
	MaxDepth  int     `json:"max_depth,omitempty"`
	Role      Role    `json:"role,omitempty"`
	Count     int     `json:"count,omitempty"`
	Provider  int     `json:"provider,omitempty"`
	ForGood   bool    `json:"for_good,omitempty"`
}

// Load reads and validates a workload file.
func Load(path string) (Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Workload{}, fmt.Errorf("read the workload: %w", err)
	}
	w, err := Parse(text)
	if err != nil {
		return Workload{}, fmt.Errorf("%s is not a valid workload (docs/load.md lists the fields):\n%w", path, err)
	}
	return w, nil
}

// Parse decodes and validates a workload, and puts its events in order of time.
func Parse(text []byte) (Workload, error) {
	var w Workload
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&w); err != nil {
		return w, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:errorOffset(err, len(text))], []byte("\n")), err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return w, errors.New("there is more text after the closing brace")
	}
	if err := w.Validate(); err != nil {
		return w, err
	}
	slices.SortStableFunc(w.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return w, nil
}

// errorOffset finds where decoding failed, or else gives the start.
func errorOffset(err error, size int) int {
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		return min(int(e.Offset), size)
	}
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return min(int(e.Offset), size)
	}
	return 0
}

// Scaled returns w with its population, data and rates multiplied by factor.
// Spaces keep their distribution of sizes, so the load on each peer stays the same.
func (w Workload) Scaled(factor float64) Workload {
	scale := func(n, least int) int { return max(int(math.Round(float64(n)*factor)), min(n, least)) }
	w.CommunityPeers = scale(w.CommunityPeers, 3)
	w.People = scale(w.People, w.SpaceSize.Min)
	w.Devices = max(scale(w.Devices, 1), w.People)
	w.Spaces = scale(w.Spaces, 1)
	w.SpaceSize.Max = max(int(math.Round(float64(w.SpaceSize.Max)*math.Pow(factor, w.SpaceSize.Zipf))), w.SpaceSize.Min)
	w.Preload.Documents = scale(w.Preload.Documents, 1)
	w.Churn *= factor
	w.Events = slices.Clone(w.Events)
	for i := range w.Events {
		e := &w.Events[i]
		e.SpaceRank = min(e.SpaceRank, w.Spaces)
		e.Count = min(scale(e.Count, 1), w.Peers(e.Role))
	}
	return w.Faster(factor)
}

// Faster returns w with its rates of writes and authority changes multiplied by factor.
func (w Workload) Faster(factor float64) Workload {
	w.Writes.BlobsPerSecond *= factor
	w.Authority.ChangesPerSecond *= factor
	return w
}

// Lasting returns w with another duration, and without the events that fall after it.
func (w Workload) Lasting(d time.Duration) Workload {
	w.Duration = Seconds(d.Seconds())
	w.Events = slices.DeleteFunc(slices.Clone(w.Events), func(e Event) bool { return e.At >= w.Duration })
	return w
}

// Peers counts the peers of a role.
func (w Workload) Peers(role Role) int {
	if role == Community {
		return w.CommunityPeers
	}
	return w.Devices
}
