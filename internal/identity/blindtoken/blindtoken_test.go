package blindtoken

import (
	"bytes"
	"slices"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAVoucherIsForOneSpaceUnderOneMintWhichHasNeverSeenIt(t *testing.T) {
	mint, other := must(ParseMint(must(NewMint()).Marshal())), must(NewMint())
	order := must(NewOrder(mint.Key()))
	signed := must(mint.Sign(order.Blinded))
	tokens := must(order.Finish(signed))
	v := tokens[0].Spend([32]byte{1})
	if !v.IsUnder(mint.Key()) || v.IsUnder(other.Key()) || v.IsUnder("") || v.Space != MarkOf([32]byte{1}) {
		t.Error("it should hold under its own mint alone")
	}
	if seen := slices.Concat(slices.Concat(order.Blinded, signed)...); bytes.Contains(seen, v.Token[:]) || bytes.Contains(seen, v.ByMint[:16]) {
		t.Error("the mint has seen a part of the voucher")
	}
	moved, borrowed := v, Token{Signature: v.ByMint}.Spend([32]byte{2})
	if moved.Space = borrowed.Space; moved.IsUnder(mint.Key()) || borrowed.IsUnder(mint.Key()) {
		t.Error("a host that was shown it could use it for another space")
	}

	slices.Reverse(signed)
	for _, bad := range [][][]byte{signed, signed[1:], make([][]byte, Batch)} {
		if _, err := order.Finish(bad); err == nil {
			t.Error("a wrong answer gave tokens")
		}
	}
	if _, err := mint.Sign(append(order.Blinded, order.Blinded[0])); err == nil {
		t.Error("more than a batch was signed")
	}
}
