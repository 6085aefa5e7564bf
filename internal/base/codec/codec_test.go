package codec

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"
)

type sample struct {
	Number uint64   `cbor:"1,keyasint"`
	Key    [2]byte  `cbor:"2,keyasint"`
	List   []string `cbor:"3,keyasint"`
}

const canonical = "a3" + "0105" + "02420102" + "0380"

func TestOnlyTheCanonicalEncodingDecodes(t *testing.T) {
	raw := Marshal(sample{Number: 5, Key: [2]byte{1, 2}})
	var v sample
	if err := Unmarshal(raw, &v); err != nil || hex.EncodeToString(raw) != canonical || v.Number != 5 {
		t.Fatalf("encoded as %x, decoded as %v, %v", raw, v, err)
	}
	for fault, text := range map[string]string{
		"long integer":      "a3" + "011805" + "02420102" + "0380",
		"keys out of order": "a3" + "02420102" + "0105" + "0380",
		"repeated key":      "a4" + "0105" + "0105" + "02420102" + "0380",
		"unknown key":       "a4" + "0105" + "02420102" + "0380" + "0400",
		"missing key":       "a2" + "0105" + "02420102",
		"short array":       "a3" + "0105" + "024101" + "0380",
		"null for empty":    "a3" + "0105" + "02420102" + "03f6",
		"indefinite length": "a3" + "0105" + "02420102" + "039fff",
		"huge length":       "a3" + "0105" + "02420102" + "039b7fffffffffffffff",
		"tag":               "a3" + "01c105" + "02420102" + "0380",
		"trailing byte":     canonical + "00",
		"nothing":           "",
	} {
		if err := Unmarshal(must(hex.DecodeString(text)), new(sample)); !errors.Is(err, ErrEncoding) {
			t.Errorf("%s: got %v", fault, err)
		}
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(must(hex.DecodeString(canonical)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var v sample
		if Unmarshal(raw, &v) == nil && !bytes.Equal(Marshal(v), raw) {
			t.Errorf("%x is a second encoding of %v", raw, v)
		}
	})
}

func TestArmorSurvivesPasting(t *testing.T) {
	data := []byte("the quick brown fox")
	word := Armor("test1", data)
	for _, text := range []string{
		word, " " + word + "\r\n", `"` + word + `"`, "“" + word + "”", "`" + word + "`", "<" + word + ">",
		"> " + word[:3] + "\n> " + word[3:], word[:9] + "\u200b\u00ad" + word[9:], strings.ToUpper(word),
	} {
		if got, err := Dearmor("test1", text); err != nil || !bytes.Equal(got, data) || !IsArmored("test1", text) {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

func TestArmorCatchesMistakes(t *testing.T) {
	word := Armor("test1", []byte("the quick brown fox"))
	mistakes := []string{word + "a", word + strings.Repeat(" ", MaxArmorSize), "test1" + strings.TrimPrefix(Armor("other1", nil), "other1")}
	for i := range word {
		mistakes = append(mistakes, word[:i], word[:i]+string(word[i]^1)+word[i+1:])
	}
	for _, text := range mistakes {
		if _, err := Dearmor("test1", text); !errors.Is(err, ErrEncoding) {
			t.Errorf("%.60q: got %v", text, err)
		}
	}
}

func FuzzDearmor(f *testing.F) {
	f.Add(Armor("test1", []byte("seed")))
	f.Fuzz(func(t *testing.T, text string) {
		if data, err := Dearmor("test1", text); err == nil && Armor("test1", data) != strings.Map(unpaste, text) {
			t.Errorf("%q is a second form of %x", text, data)
		}
	})
}

func TestIDs(t *testing.T) {
	low, high := [32]byte{0: 1, 31: 0xff}, [32]byte{0: 2}
	text := FormatID(low)
	if got, err := ParseID[[32]byte]("test ID", text); err != nil || got != low || text != strings.ToLower(text) {
		t.Errorf("%s: got %x, %v", text, got, err)
	}
	for _, bad := range []string{"", text[2:], text + "00", "g" + text[1:]} {
		if _, err := ParseID[[32]byte]("test ID", bad); err == nil || !strings.Contains(err.Error(), "test ID") {
			t.Errorf("%q: got %v", bad, err)
		}
	}
	set := SortIDs([][32]byte{high, low, high})
	if !slices.Equal(set, [][32]byte{low, high}) || !IsIDSet(set) || IsIDSet([][32]byte{low, low}) {
		t.Errorf("sorted as %x", set)
	}
}

func TestShortInputCannotClaimMuchMemory(t *testing.T) {
	const count = 1 << 19
	nulls := append([]byte{0x9a, 0, count >> 16, 0, 0}, bytes.Repeat([]byte{0xf6}, count)...)
	var list []struct{ Signature [64]byte }
	if err := Unmarshal(nulls, &list); err == nil || cap(list) > 0 {
		t.Errorf("%d bytes made %d elements: %v", len(nulls), cap(list), err)
	}
}
