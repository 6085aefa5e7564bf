package phrases

import "testing"

func TestWhatARedactionLeftBetweenItsBlanksStaysWhenItIsRepeated(t *testing.T) {
	for _, name := range []string{"|Ilse|Marrow|", "| Ilse-Marie | Marrow |", "*Ilse* *Marrow*", "Ilse,Marrow", "Ilse\nMarrow", "Ilse-Marie Marrow"} {
		before := "First come the names: " + name + " and then the sums."
		whole, _ := Parse("Ilse Marrow")
		double, _ := Parse("Ilse-Marie Marrow")
		after := List{whole, double}.Blanked(before)
		if again := Redacted(before, after).Blanked(before + " More."); again != after+" More." || after == before {
			t.Errorf("%q was redacted as %q, and then as %q", name, after, again)
		}
	}
}
