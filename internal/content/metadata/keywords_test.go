package metadata

import "testing"

func TestAWordInSmallLettersIsNoCodeUnlessTheFormatHasIt(t *testing.T) {
	for attribute, isReported := range map[string]bool{
		`x:who="robinquill"`: true, `w:val="kim"`: true, `x:who="robin-quill7"`: true, `w:val="center"`: false, `w:val="lowerRoman"`: false, `w:fill="aabbc0"`: false,
	} {
		var w wording
		scan([]byte("<w:p><w:novelty "+attribute+"/></w:p>"), func(e *element) { w.read("word/document.xml", e) })
		if len(w.kept) > 0 != isReported {
			t.Errorf("%s gives %v", attribute, w.kept)
		}
	}
}
