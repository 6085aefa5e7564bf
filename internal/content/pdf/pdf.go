// Package pdf reads and draws PDFs with PDFium, compiled to WebAssembly. That
// build runs no scripts, and each file gets an instance that sees nothing else.
package pdf

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"strings"
	"sync"

	"github.com/klippa-app/go-pdfium"
	pdfiumerrors "github.com/klippa-app/go-pdfium/errors"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/webassembly"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

// Why a file does not open.
var (
	ErrPassword = errors.New("the PDF needs a password")
	ErrDamaged  = errors.New("the PDF is damaged")
)

var engines = sync.OnceValues(func() (pdfium.Pool, error) {
	return webassembly.Init(webassembly.Config{
		Context:  experimental.WithCompilationWorkers(context.Background(), min(max(runtime.NumCPU()/2, 1), maxCompilers)),
		MaxTotal: -1,
		FSConfig: wazero.NewFSConfig(),
		Stdout:   io.Discard,
		Stderr:   io.Discard,
		RuntimeConfig: wazero.NewRuntimeConfig().WithMemoryLimitPages(maxEngineMemory).
			WithCoreFeatures(api.CoreFeaturesV2 | experimental.CoreFeaturesExceptionHandling),
	})
})

// File is an open PDF.
type File struct {
	Pages int

	engine   pdfium.Pdfium
	document references.FPDF_DOCUMENT
}

// Open parses a file in this process, so it is only for the work of a sandbox job.
func Open(content []byte) (*File, error) {
	if !bytes.Contains(content, []byte("obj")) { // It has no objects, and the engine takes seconds to start.
		return nil, ErrDamaged
	}
	pool, err := engines()
	if err != nil {
		return nil, err
	}
	engine, err := pool.GetInstanceWithContext(context.Background())
	if err != nil {
		return nil, err
	}
	opened, err := engine.OpenDocument(&requests.OpenDocument{File: &content})
	if err != nil {
		_ = engine.Close()
		if errors.Is(err, pdfiumerrors.ErrPassword) || errors.Is(err, pdfiumerrors.ErrSecurity) {
			return nil, ErrPassword
		}
		return nil, ErrDamaged
	}
	count, err := engine.FPDF_GetPageCount(&requests.FPDF_GetPageCount{Document: opened.Document})
	if err != nil {
		_ = engine.Close()
		return nil, ErrDamaged
	}
	return &File{count.PageCount, engine, opened.Document}, nil
}

// Close frees the file's instance.
func (f *File) Close() { _ = f.engine.Close() }

func (f *File) page(index int) requests.Page {
	return requests.Page{ByIndex: &requests.PageByIndex{Document: f.document, Index: index}}
}

// lineEnds also makes a soft hyphen of each that PDFium marks at the end of a line. It may break one word, or join two.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\x02", "\u00ad", "\ufffe", "\u00ad")

// Text returns the words of a page, counted from zero.
func (f *File) Text(index int) (string, error) {
	page, err := f.engine.GetPageText(&requests.GetPageText{Page: f.page(index)})
	if err != nil {
		return "", ErrDamaged
	}
	return lineEnds.Replace(page.Text), nil
}

// IsBlank reports whether nothing at all is drawn on a page.
func (f *File) IsBlank(index int) bool {
	objects, err := f.engine.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: f.page(index)})
	return err == nil && objects.Count == 0
}
