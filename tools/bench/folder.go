package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/ui/cluster"
)

const (
	filesPerDirectory = 30
	// savePause is the time between saves, and lookEvery how often the other side is read.
	savePause, lookEvery = 100 * time.Millisecond, 500 * time.Microsecond
)

// FolderReport describes two devices that sync a folder.
type FolderReport struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	// UploadSeconds runs from adding a full folder until another peer has all of it.
	UploadSeconds float64 `json:"upload_seconds"`
	// ColdSeconds runs from the grant until every file is in place, durable and
	// in the index on a device that had nothing.
	ColdSeconds    float64 `json:"cold_sync_seconds"`
	FilesPerSecond float64 `json:"cold_sync_files_per_second"`
	// Edit and NewFile run from the start of a save until the other device's file reads the same.
	Edit    Latency `json:"edit_ms"`
	NewFile Latency `json:"new_file_ms"`
}

// synced is a device and its folder.
type synced struct {
	*cluster.Peer
	dir string
}

func fileName(i int) string {
	return filepath.Join(fmt.Sprintf("d%05d", i/filesPerDirectory), fmt.Sprintf("b%07d", i))
}

func (r run) fileContent(i int) []byte { return newSource(r.Seed, "file", i).blob() }

func (r run) folder(ctx context.Context) (*FolderReport, error) {
	c, err := r.cluster(ctx, "folder", 2)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	author, reader := synced{c.Devices[0], filepath.Join(r.Dir, "author")}, synced{c.Devices[1], filepath.Join(r.Dir, "reader")}
	report := &FolderReport{Files: r.Files}

	r.step(fmt.Sprintf("folder: writing %d files", r.Files))
	for i := range r.Files {
		name, content := filepath.Join(author.dir, fileName(i)), r.fileContent(i)
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return nil, err
		}
		if err := os.WriteFile(name, content, 0o600); err != nil {
			return nil, err
		}
		report.Bytes += int64(len(content))
	}
	space, err := author.Client.CreateSpace(ctx, client.SpaceRequest{Name: "archive"})
	if err != nil {
		return nil, err
	}
	r.step("folder: upload")
	start := time.Now()
	if err := author.fill(ctx, space.Space, r.Files); err != nil {
		return nil, fmt.Errorf("upload: %w", err)
	}
	report.UploadSeconds = time.Since(start).Seconds()
	for _, peer := range append([]*cluster.Peer{author.Peer}, c.Community...) {
		if err := inSync(ctx, peer); err != nil {
			return nil, err
		}
	}

	r.step("folder: cold sync")
	start = time.Now()
	if _, err := author.Client.Grant(ctx, client.GrantRequest{Who: reader.Card, Scope: space.Space, Level: client.Write}); err != nil {
		return nil, err
	}
	if err := reader.fill(ctx, space.Space, r.Files); err != nil {
		return nil, fmt.Errorf("cold sync: %w", err)
	}
	report.ColdSeconds = time.Since(start).Seconds()
	report.FilesPerSecond = float64(r.Files) / report.ColdSeconds
	for i := range r.Files {
		if got, err := os.ReadFile(filepath.Join(reader.dir, fileName(i))); err != nil {
			return nil, err
		} else if !bytes.Equal(got, r.fileContent(i)) {
			return nil, fmt.Errorf("%s arrived with the wrong content", fileName(i))
		}
	}

	r.step("folder: saves")
	pick := newSource(r.Seed, "saves", 0)
	if report.Edit, err = r.saves(ctx, author, reader, func(int) string { return fileName(pick.IntN(r.Files)) }); err != nil {
		return nil, err
	}
	report.NewFile, err = r.saves(ctx, author, reader, func(i int) string { return fmt.Sprintf("new%d", i) })
	return report, err
}

// fill adds the folder as soon as the space is there, and waits until it is in sync with that many files.
func (s synced) fill(ctx context.Context, space string, files int) error {
	if err := poll(ctx, func() error {
		_, err := s.Client.AddFolder(ctx, s.dir, space)
		return err
	}); err != nil {
		return err
	}
	return poll(ctx, func() error {
		folders, err := s.Client.Folders(ctx)
		if err != nil {
			return err
		}
		if f := folders[0]; f.State != client.FolderInSync || f.Files != files || f.Unsaved > 0 || len(f.Problems) > 0 {
			return fmt.Errorf("the folder stands at %+v", f)
		}
		return nil
	})
}

// saves writes files one at a time, and times each until the reader's folder has it.
func (r run) saves(ctx context.Context, author, reader synced, name func(i int) string) (Latency, error) {
	data, times := newSource(r.Seed, "saved content", 0), make([]time.Duration, r.Saves)
	for i := range times {
		if err := await.Sleep(ctx, savePause); err != nil {
			return Latency{}, err
		}
		file, content, start := name(i), data.bytes(editSize), time.Now()
		if err := os.WriteFile(filepath.Join(author.dir, file), content, 0o600); err != nil {
			return Latency{}, err
		}
		for {
			// Until the file has arrived, the read fails or finds the old content.
			if got, _ := os.ReadFile(filepath.Join(reader.dir, file)); bytes.Equal(got, content) {
				break
			} else if time.Since(start) > patience {
				return Latency{}, fmt.Errorf("a save of %s never arrived", file)
			} else if err := await.Sleep(ctx, lookEvery); err != nil {
				return Latency{}, err
			}
		}
		times[i] = time.Since(start)
	}
	return summarise(times), nil
}
