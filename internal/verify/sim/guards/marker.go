package guards

import (
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const markerPrefix = "//guard:"

// A source is a parsed Go file.
type source struct {
	path   string
	text   string
	syntax *ast.File
	lines  *token.File
}

// A marker is a comment that names a guard, and says how to take it out of the next line of code.
type marker struct {
	guard, removal string
	source         *source
	line           int // of that code
}

func (m marker) String() string { return fmt.Sprintf("%s:%d: %s", m.source.path, m.line, m.guard) }

// An edit replaces a range of a source's bytes.
type edit struct {
	from, to int
	text     string
}

// findMarkers returns the markers in all the Go files under root.
func findMarkers(root string) (markers []marker, err error) {
	err = filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && path != root && strings.HasPrefix(d.Name(), "."):
			return filepath.SkipDir
		case d.IsDir() || filepath.Ext(path) != ".go":
			return nil
		}
		text, err := os.ReadFile(path)
		if err != nil || !bytes.Contains(text, []byte(markerPrefix)) {
			return err
		}
		found, err := parseMarkers(path, string(text))
		markers = append(markers, found...)
		return err
	})
	return markers, err
}

func parseMarkers(path, text string) (markers []marker, err error) {
	files := token.NewFileSet()
	syntax, err := parser.ParseFile(files, path, text, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	s := &source{path, text, syntax, files.File(syntax.Pos())}
	for _, group := range syntax.Comments {
		for _, c := range group.List {
			if rest, ok := strings.CutPrefix(c.Text, markerPrefix); ok {
				guard, removal, _ := strings.Cut(rest, " ")
				markers = append(markers, marker{guard, removal, s, s.lines.Line(group.End()) + 1})
			}
		}
	}
	return markers, nil
}

// edit returns the change that m describes. Its $1 stands for code[0], and so on.
func (m marker) edit(code []string) (edit, error) {
	s, removal := m.source, m.removal
	for i, c := range code {
		removal = strings.ReplaceAll(removal, "$"+strconv.Itoa(i+1), c)
	}
	if removal == "" || m.line > s.lines.LineCount() {
		return edit{}, errors.New("a marker goes above a line, and says what that line becomes without the guard")
	}
	start := s.lines.Offset(s.lines.LineStart(m.line))
	if inserted, ok := strings.CutPrefix(removal, "insert "); ok {
		return edit{start, start, inserted + ";"}, nil
	}
	if old, replacement, ok := strings.Cut(removal, " =>"); ok {
		line, _, _ := strings.Cut(s.text[start:], "\n")
		if n := strings.Count(line, old); n != 1 {
			return edit{}, fmt.Errorf("the marked line has %q %d times, not once", old, n)
		}
		from := start + strings.Index(line, old)
		return s.replace(from, from+len(old), strings.TrimSpace(replacement)), nil
	}
	statement := s.statementAt(m.line)
	if statement == nil {
		return edit{}, errors.New("no statement begins on the marked line")
	}
	if removal == "skip" {
		from, to := s.span(statement)
		return edit{from, to, "if false {" + s.text[from:to] + "}"}, nil
	}
	values := valuesOf(statement)
	if len(values) != 1 {
		return edit{}, errors.New("the marked statement has no single condition or value: use skip, or OLD => NEW")
	}
	from, to := s.span(values[0])
	return s.replace(from, to, removal), nil
}

// replace leaves a condition in the text, though it is not evaluated, so that its variables stay in use.
func (s *source) replace(from, to int, text string) edit {
	switch text {
	case "true":
		text = "(true || (" + s.text[from:to] + "))"
	case "false":
		text = "(false && (" + s.text[from:to] + "))"
	}
	return edit{from, to, text}
}

func (s *source) span(n ast.Node) (from, to int) {
	return s.lines.Offset(n.Pos()), s.lines.Offset(n.End())
}

// statementAt returns the outermost statement that begins on a line, or nil.
func (s *source) statementAt(line int) ast.Stmt {
	for n := range ast.Preorder(s.syntax) {
		if statement, ok := n.(ast.Stmt); ok && s.lines.Line(n.Pos()) == line {
			return statement
		}
	}
	return nil
}

// functionAt returns the function whose body holds an offset, or nil.
func (s *source) functionAt(offset int) *ast.FuncDecl {
	for _, d := range s.syntax.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && f.Body != nil {
			if from, to := s.span(f.Body); from < offset && offset < to {
				return f
			}
		}
	}
	return nil
}

// edited returns a range of the text, with edits that lie within it.
func (s *source) edited(from, to int, edits []edit) (string, error) {
	var b strings.Builder
	for _, e := range slices.SortedStableFunc(slices.Values(edits), func(a, b edit) int { return a.from - b.from }) {
		if e.from < from {
			return "", fmt.Errorf("%v: two markers of one guard change the same text", s.lines.Position(s.lines.Pos(e.from)))
		}
		b.WriteString(s.text[from:e.from] + e.text)
		from = e.to
	}
	return b.String() + s.text[from:to], nil
}

func valuesOf(statement ast.Stmt) []ast.Expr {
	switch s := statement.(type) {
	case *ast.IfStmt:
		return []ast.Expr{s.Cond}
	case *ast.CaseClause:
		return s.List
	case *ast.RangeStmt:
		return []ast.Expr{s.X}
	case *ast.ReturnStmt:
		return s.Results
	case *ast.AssignStmt:
		return s.Rhs
	}
	return nil
}
