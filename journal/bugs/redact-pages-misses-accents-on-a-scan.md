# Redact pages misses a name with accents on a scan

A tester (a model) asked for "José Núñez" on a clean scan. With only its English data, Tesseract read "NUfiez", which is two letters off, and one was allowed. The name stayed, and the command exited 0.

On a scan, each letter that has an accent may now be read as any one or two, if the word has three letters without. Allowing two wrong letters anywhere would cover many ordinary words.

Test: two rows of `TestWhatANameCovers`.
