//go:build linux

// Command largespaces measures how a real binary copes with large and old spaces. It works with every release,
// so two of them can take turns:
//
//	cd experiments && go run ./largespaces BINARY join=200000 groups=2000
//
// Each argument names a measurement and its size, and starts peers of its own on loopback. It needs Linux.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

var patience = flag.Duration("patience", 10*time.Minute, "how long to wait for any one thing")

// measurements take their size in the unit that is given here.
var measurements = map[string]func(n *network, size int){
	"slow":    slowJoin,  // MB
	"cold":    coldSync,  // MB
	"phone":   phone,     // MB, with a budget of a quarter
	"join":    join,      // versions of 1,000 documents
	"cut":     cut,       // documents of two versions
	"log":     firstPage, // versions of one document
	"groups":  groups,
	"grants":  grants,
	"records": records,
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	if flag.Parse(); flag.NArg() < 2 {
		log.Fatal("usage: largespaces [-patience TIME] BINARY NAME=SIZE...")
	}
	for _, arg := range flag.Args()[1:] {
		name, number, _ := strings.Cut(arg, "=")
		size, err := strconv.Atoi(number)
		if measurements[name] == nil || err != nil {
			log.Fatalf("%q is not NAME=SIZE, with a name among %v", arg, slices.Sorted(maps.Keys(measurements)))
		}
		fmt.Println(arg + ": " + strings.Join(measure(measurements[name], size), ", "))
	}
}

// measure returns what was found, and why it stopped short if it did.
func measure(run func(*network, int), size int) (found []string) {
	n := &network{binary: flag.Arg(0)}
	defer func() {
		if failure := recover(); failure != nil {
			n.note("STOPPED: %.120v", failure)
		}
		n.stop()
		found = n.found
	}()
	run(n, size)
	return nil
}
