package pdf

import (
	"strings"
	"testing"
)

// The texts are what PDFium gave for pages that Chromium and LibreOffice had made.
func TestAMisspeltPageIsKnownAndRespelt(t *testing.T) {
	for given, word := range map[string]string{"دقع السلام عم ملاس": "سالم", "السالم": "السلام", "कि शो र शर्मा ने": "किशोर", "ท่าเรือรื น้ำ มันมั ผู้ใผู้หญ่": "ผู้ใหญ่", "\x01\x04": "", "Ha\ue003en": ""} {
		if !MayBeMisspelt(given) || !strings.Contains(Respelt(given), word) {
			t.Errorf("%q is respelt as %q", given, Respelt(given))
		}
	}
	if MayBeMisspelt("\uf0b7 Tromsø, Москва, 横浜\n") {
		t.Error("an ordinary page may be misspelt")
	}
}
