package main

import "testing"

func TestTheSharesHaveEveryBugOnce(t *testing.T) {
	const shares = 3
	times := map[string]int{}
	for share := range shares {
		dealt, err := deal(bugs, share, shares)
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range dealt {
			times[b.name]++
		}
	}
	for _, b := range bugs {
		if times[b.name] != 1 {
			t.Errorf("%s is dealt %d times", b.name, times[b.name])
		}
	}
	if _, err := deal(bugs, shares, shares); err == nil {
		t.Error("a share past the last was dealt")
	}
}
