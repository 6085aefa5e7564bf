package main

import (
	"strings"
	"testing"
)

func TestOnlyTheCompatibleModeAgreesOnEveryEdgeCase(t *testing.T) {
	edges := edgeCases()
	for _, c := range candidates[1:] {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			agrees := true
			for i := 0; agrees && i < len(edges); i++ {
				agrees = c.prepare(edges[i].key)(edges[i]) == standard(edges[i])
			}
			if agrees != strings.Contains(c.name, "compatible") {
				t.Errorf("agrees with the standard library: %v", agrees)
			}
		})
	}
}
