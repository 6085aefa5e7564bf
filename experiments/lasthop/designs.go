//go:build linux

package main

import (
	"flag"
	"log"
	"time"

	"harborline/internal/sync/uplink"
)

// The designs that journal/pacer-or-credit.md compares.
const (
	// pacer is the product's: a window for each path, and one pace for all.
	pacer = "pacer"
	// windows has the same windows, and no pace.
	windows = "windows"
	// credit lets a fixed number of bytes be on their way to each reader, and leaves the rest to TCP.
	credit = "credit"
)

// grants is how many steps the credit comes back in.
const grants = 2

var (
	design      = flag.String("design", pacer, "pacer, windows or credit")
	creditBytes = flag.Int("credit", 256<<10, "each reader's credit in bytes, in that design")
)

// room returns the most that a link may write next.
func (s *sender) room(now time.Time, l *link, class uplink.Class) int {
	switch *design {
	case pacer:
		return min(l.path.Room(now, class), s.uplink.Turn(&l.path, class))
	case windows:
		return l.path.Room(now, class)
	case credit:
		if class != uplink.CatchUp {
			return uplink.SmallWrite
		}
		return min(max(*creditBytes-l.owed, 0), 16<<10)
	}
	log.Fatalf("there is no design %q", *design)
	return 0
}

// wrote counts a write, and reports whether a mark must end it.
func (s *sender) wrote(now time.Time, l *link, bytes int, class uplink.Class, wanted bool) bool {
	if *design != credit {
		return s.uplink.Wrote(now, &l.path, bytes, class, wanted)
	}
	if l.owed, l.unmarked = l.owed+bytes, l.unmarked+bytes; l.unmarked < *creditBytes/grants {
		return false
	}
	l.unmarked -= *creditBytes / grants
	return true
}
