package metadata

import (
	"encoding/binary"
	"strings"

	"harborline/internal/base/lazyre"
)

var (
	// colourTags are the numbers of an ICC profile, and profileTexts its words.
	colourTags = setOf(`rXYZ gXYZ bXYZ rTRC gTRC bTRC kTRC wtpt bkpt chad chrm lumi meas tech view cicp gamt clrt clro ciis rig0 rig2 arts
		A2B0 A2B1 A2B2 B2A0 B2A1 B2A2 D2B0 D2B1 D2B2 B2D0 B2D1 B2D2 aarg aagg aabg vcgt vcgp ndin hdgm`)
	profileTexts = setOf("desc dscm cprt dmnd dmdd vued")
	// stockText matches the words of the profiles that come with every camera and program.
	stockText = lazyre.New(`(?i)sRGB|IEC ?61966|iec\.ch|Display P3|ProPhoto|Generic|Dot Gain|SWOP|FOGRA|(Rec|BT)\. ?(709|2020|2100)|^(c2|uRGB|sGray|GIMP|FB|IX)$|` +
		`Hewlett|Apple (Computer|Inc)|Adobe|Google|Kodak|Artifex|Color Consortium|No copyright|Public Domain|CC0|lcms`)
)

// profile reports on an ICC colour profile, and returns one of the same length that gives the same colours.
// A screenshot carries its monitor's profile, with the monitor's name and serial number.
func (p part) profile(profile []byte) []byte {
	return p.in("colour profile").readAs(readProfile, profile)
}

func readProfile(p part, file []byte) ([]byte, error) {
	const header, entrySize = 128, 12
	number := func(at int) int { return int(binary.BigEndian.Uint32(file[at:])) }
	out := make([]byte, len(file))
	copy(out, file[:header])
	tableEnd, kept, stock := header+4+entrySize*number(header), 0, true
	explained := []span{{0, tableEnd}}
	for at := header + 4; at < tableEnd; at += entrySize {
		tag, place := string(file[at:at+4]), span{number(at + 4), number(at+4) + number(at+8)}
		data := place.of(file)
		explained = append(explained, place)
		switch {
		case colourTags[tag]:
			copy(place.of(out), data)
		case profileTexts[tag]:
			if text := profileText(data); text != "" && !stockText.MatchString(text) {
				stock = false
				p.add(Device, tag, text)
			}
			if copy(place.of(out), data[:4]); hasAt(data, 0, "mluc") {
				out[place.start+15] = entrySize // no translations, each of the usual size
			}
		default:
			stock = false
			p.add(Unchecked, "tag "+tag, "this part is not understood")
			continue
		}
		copy(out[header+4+entrySize*kept:], file[at:at+entrySize])
		kept++
	}
	for _, gap := range gaps(len(file), explained) {
		if gap.end-gap.start >= 4 && !isPadding(gap.of(file)) { // less is alignment
			stock = false
			p.unknown("bytes that no tag refers to", gap.of(file))
		}
	}
	if stock {
		return file, nil
	}
	binary.BigEndian.PutUint32(out[header:], uint32(kept))
	clear(out[24:36])     // when it was made
	clear(out[48:56])     // the device
	clear(out[80:header]) // the program, and a digest
	return out, nil
}

// profileText returns the first wording of a text tag, of any of the three types.
func profileText(data []byte) string {
	number := func(at int) int { return int(binary.BigEndian.Uint32(data[at:])) }
	switch {
	case hasAt(data, 0, "mluc") && number(8) == 0:
		data = nil
	case hasAt(data, 0, "mluc"):
		data = data[number(24):][:number(20)]
	case hasAt(data, 0, "desc"):
		data = data[12:][:number(8)]
	default:
		data = data[8:]
	}
	return printable(strings.ReplaceAll(string(data), "\x00", ""))
}
