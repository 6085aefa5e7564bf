package filetext

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/sandbox"
)

var (
	tesseract   sandbox.Program
	picturesJob sandbox.Job
)

func init() {
	tesseract = sandbox.NewProgram("tesseract", sandbox.Limits{Time: maxScanTime, Memory: maxMemory, Output: maxText}, "share/tessdata", "share/tesseract", "share/tesseract-ocr")
	picturesJob = sandbox.NewJob("scans", sandbox.Limits{Time: batchTime + maxFileTime, Memory: maxMemory, Output: batchPictures + maxUnpacked + 1<<20}, listPictures)
}

// Scanner reads the words in pictures with Tesseract. It is the languages to expect, joined by "+".
type Scanner string

// scannerVariable names the languages of scans, or is "off".
const scannerVariable = "HARBORLINE_OCR"

// UsersScanner is [FindScanner] for the languages that the user has chosen.
func UsersScanner(ctx context.Context) (Scanner, error) {
	if wanted := os.Getenv(scannerVariable); wanted != "off" {
		return FindScanner(ctx, wanted)
	}
	return "", nil
}

// FindScanner returns "" unless Tesseract is installed and can be confined. With no languages wanted, it takes all if there are few, and else English.
func FindScanner(ctx context.Context, wanted string) (Scanner, error) {
	out, err := tesseract.Run(ctx, strings.NewReader(""), "--list-langs")
	if errors.Is(err, sandbox.ErrCrashed) {
		return "", errors.New("scans are not read: Tesseract is installed, but does not run confined, which takes a kernel with Landlock")
	}
	_, list, _ := strings.Cut(string(out), "\n")
	installed := slices.DeleteFunc(strings.Fields(list), func(name string) bool { return name == "osd" })
	if wanted == "" && len(installed) <= maxLanguages {
		return Scanner(strings.Join(installed, "+")), nil
	} else if wanted == "" {
		wanted = "eng"
	}
	for language := range strings.SplitSeq(wanted, "+") {
		if !slices.Contains(installed, language) {
			return "", errors.Join(fmt.Errorf("scans are not read, for want of Tesseract with the language %q", language), err)
		}
	}
	return Scanner(wanted), nil
}

// IsPicture reports whether a file starts as one does.
func IsPicture(file []byte) bool { return kindOf(file) == stillPicture }

// Complete adds to a file's text the words of its pictures and scanned pages. If another try may find more, the gap
// is [TooHard]. It fails only when ctx ends.
func (s Scanner) Complete(ctx context.Context, text Text, file []byte) (Text, error) {
	var e extraction
	full, found, failed := e.write(text.Words), false, false
	for first, more := 0, true; more && full == nil; {
		var some pictures
		out, err := picturesJob.Run(ctx, io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, uint32(first))), bytes.NewReader(file)))
		if err != nil || cbor.Unmarshal(out, &some) != nil {
			failed = true
			break
		}
		for _, picture := range some.Files {
			words, err := s.read(ctx, picture)
			if failed = failed || err != nil; strings.TrimSpace(words) != "" {
				full, found = e.write("\n\n"+words), true
			}
		}
		if first, more = first+len(some.Files), some.More && len(some.Files) > 0; more && first >= maxPictures {
			full = gapError(TooLarge)
		}
	}
	switch text.Words = e.words.String(); {
	case full != nil:
		text.Gap, text.Part = TooLarge, ""
	case failed:
		text.Gap, text.Part = TooHard, ""
	case found && text.Gap == NoText:
		text.Gap = Scanned
	}
	return text, ctx.Err()
}

// pictures are some of a file's, in order.
type pictures struct {
	Files [][]byte
	More  bool

	// skip is how many are still to be passed over.
	skip, size int
	began      time.Time
}

func listPictures(input []byte, out io.Writer) error {
	e := extraction{toSearch: true, wanted: &pictures{skip: int(binary.BigEndian.Uint32(input))}}
	_ = e.read(input[4:]) // Extract has reported any gap.
	return cbor.NewEncoder(out).Encode(e.wanted)
}

// picture is the reader of whatever only a [Scanner] finds words in.
func (e *extraction) picture(encode func() []byte) error {
	switch e.hasPictures = true; {
	case e.wanted == nil:
	case e.wanted.skip > 0:
		e.wanted.skip--
	default:
		e.wanted.add(encode)
	}
	return gapError(NoText)
}

func (p *pictures) add(encode func() []byte) {
	if len(p.Files) == 0 {
		p.began = time.Now()
	} else if p.More = p.size >= batchPictures || len(p.Files) >= maxPictures || time.Since(p.began) > batchTime; p.More {
		return
	}
	p.Files = append(p.Files, encode())
	p.size += len(p.Files[len(p.Files)-1])
}
