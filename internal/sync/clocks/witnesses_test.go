package clocks

import (
	"testing"
	"time"
)

func TestWitnessesAddUp(t *testing.T) {
	by := func(host Host, witness bool) Date {
		return Date{Readings: []Reading{{Host: host, At: epoch.UnixNano()}, {Host: 1, At: epoch.UnixNano()}}, Witness: witness}
	}
	three, five := []Host{1, 2, 3}, []Host{1, 2, 3, 4, 5}
	for name, c := range map[string]struct {
		ballot Ballot
		others []Date
		before bool
	}{
		"two of three":           {Ballot{Hosts: three}, []Date{by(3, true)}, true},
		"three of five":          {Ballot{Hosts: five}, []Date{by(3, true), by(4, true)}, true},
		"two of five":            {Ballot{Hosts: five}, []Date{by(3, true)}, false},
		"one host twice":         {Ballot{Hosts: three}, []Date{by(2, true)}, false},
		"one may have forgotten": {Ballot{Hosts: three}, []Date{by(3, false)}, false},
		"one was no host then":   {Ballot{Hosts: three}, []Date{by(4, true)}, false},
		"the hosts have changed": {Ballot{Hosts: three, Senior: 1}, []Date{by(3, true)}, false},
	} {
		c.ballot.Votes = []Vote{{Host: 1, At: epoch.Add(-time.Minute)}}
		judge := Present{Now: epoch.Add(time.Minute), Offsets: map[Host]Offset{1: {}, 2: {}, 3: {}}}
		if got := judge.Judge(Held{Date: by(2, true), Others: c.others}, c.ballot); got == Before != c.before {
			t.Errorf("%s: the verdict is %d", name, got)
		}
	}
}
