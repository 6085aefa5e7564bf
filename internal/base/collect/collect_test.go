package collect

import (
	"maps"
	"slices"
	"testing"
)

func TestPutMakesItsMapOnce(t *testing.T) {
	var m map[string]int
	Put(&m, "a", 1)
	if Put(&m, "b", 2); !maps.Equal(m, map[string]int{"a": 1, "b": 2}) {
		t.Errorf("the map is %v", m)
	}
}

func TestRemoveKeepsTheOrderOfTheRest(t *testing.T) {
	if got := Remove([]int{3, 1, 4, 2}, 1); !slices.Equal(got, []int{3, 4, 2}) {
		t.Errorf("the list is %v", got)
	}
}
