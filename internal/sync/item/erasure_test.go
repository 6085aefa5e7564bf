package item

import (
	"reflect"
	"testing"
)

func TestAnOrderReadsBackAndARunOfSavesIsSmall(t *testing.T) {
	order := Order{Extent: Thinned, Nonce: [32]byte{9}, Spared: []ID{{7}}, Kept: []ID{{6}}, Targets: []Target{{ID: ID{1}}, {ID{2}, []ID{{1}, {8}}}}}
	short := len(order.Encode())
	for i := byte(3); i < 103; i++ {
		order.Targets = append(order.Targets, Target{ID{i}, []ID{{i - 1}}})
	}
	sealed := order.Encode()
	if got, err := ParseOrder(sealed); err != nil || !reflect.DeepEqual(got, order) {
		t.Fatalf("read back %v, %v", got, err)
	}
	if each := (len(sealed) - short) / 100; each != 34 {
		t.Errorf("a save costs %d bytes", each)
	}
	for _, bad := range [][]byte{nil, sealed[:len(sealed)-1], append(sealed, 0), (&Order{Extent: Listed}).Encode(),
		(&Order{Extent: WholeDocument, Targets: order.Targets}).Encode(), (&Order{Extent: WholeScope + 1}).Encode()} {
		if _, err := ParseOrder(bad); err == nil {
			t.Errorf("%d bad bytes were read as an order", len(bad))
		}
	}
}
