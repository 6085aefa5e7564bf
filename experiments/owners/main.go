// Command owners searches every small history of changes of owners for one that breaks a promise.
// It models the rule that was chosen, and those that lost. journal/owners.md has the results.
package main

import (
	"flag"
	"fmt"
	"sync"
)

func main() {
	depth := flag.Int("successions", 3, "the most successions in a history")
	flag.Parse()
	searches := make([]*search, len(candidates))
	var running sync.WaitGroup
	for i, rules := range candidates {
		searches[i] = &search{rules: rules, depth: *depth, broken: map[promise]string{}}
		running.Go(searches[i].run)
	}
	running.Wait()
	for _, s := range searches {
		fmt.Printf("%s: %d histories of up to %d successions\n", s.rules.name, s.histories, s.reached)
		for _, p := range promises {
			if example, broken := s.broken[p]; broken {
				fmt.Printf("  BROKEN  %s\n          %s\n", p, example)
			} else {
				fmt.Printf("  holds   %s\n", p)
			}
		}
	}
}
