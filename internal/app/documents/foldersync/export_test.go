package foldersync_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/internal/app/documents/foldersync"
	"harborline/schema"
)

func TestAnExportGivesNoTwoDocumentsNamesThatADriveTakesForOne(t *testing.T) {
	var docs []schema.Document
	for i, path := range []string{"Notes.md", "notes.md", "caf\u00e9", "cafe\u0301", "Photos", "photos/one", "PHOTOS/two"} {
		docs = append(docs, schema.Document{Path: path, Resource: strings.Repeat(string(rune('0'+i)), 64)})
	}
	files, _ := foldersync.ExportNames(docs, func(path string) string { return path })
	var names []string
	for _, file := range files {
		names = append(names, file.Name)
	}
	want := []string{"Notes.md", "notes (conflict 11111111).md", "caf\u00e9", "cafe\u0301 (conflict 33333333)", "Photos (conflict 44444444)", "photos/one", "PHOTOS/two"}
	if !slices.Equal(names, want) {
		t.Errorf("the names are %q", names)
	}
}

func TestAnExportAsksForNoVersionThatStandsInForADamagedOne(t *testing.T) {
	docs := []schema.Document{{Path: "sound", Version: "latest"}, {Path: "damaged", Version: "earlier", Damaged: true}}
	files, _ := foldersync.ExportNames(docs, func(path string) string { return path })
	if files[0].Version != "latest" || files[1].Version != "" {
		t.Errorf("it asks for %q and %q", files[0].Version, files[1].Version)
	}
}
