package guards

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// switchVariable is the environment variable that names the guard to turn off, in a program built with the overlay.
const switchVariable = "MAYFLY_WITHOUT_GUARD"

// An overlay gathers the edits of many guards for one build.
type overlay map[*source]*changes

type changes struct {
	declarations []edit                              // that removals need; they are made whatever the switch says
	functions    map[*ast.FuncDecl]map[string][]edit // by guard
}

// add puts a marker's edit in the overlay, with the code that the marker refers to.
func (o overlay) add(m marker, code []string) error {
	e, err := m.edit(code)
	if err != nil {
		return fmt.Errorf("%v: %w", m, err)
	}
	if o[m.source] == nil {
		o[m.source] = &changes{functions: map[*ast.FuncDecl]map[string][]edit{}}
	}
	c, f := o[m.source], m.source.functionAt(e.from)
	switch {
	case f == nil && e.from != e.to:
		return fmt.Errorf("%v: outside a function, a marker can only insert a declaration", m)
	case f == nil:
		c.declarations = append(c.declarations, e)
	case c.functions[f] == nil:
		c.functions[f] = map[string][]edit{m.guard: {e}}
	default:
		c.functions[f][m.guard] = append(c.functions[f][m.guard], e)
	}
	return nil
}

// write puts the changed files in dir, and returns the value for the go command's -overlay flag.
func (o overlay) write(dir string) (string, error) {
	texts := map[string]string{}
	for s, c := range o {
		text, err := s.withSwitches(c)
		if err != nil {
			return "", err
		}
		texts[s.path] = text
		texts[filepath.Join(filepath.Dir(s.path), "without_guard.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar withoutGuard = os.Getenv(%q)\n", s.syntax.Name, switchVariable)
	}
	replace := map[string]string{}
	for path, text := range texts {
		replace[path] = filepath.Join(dir, path)
		if err := os.MkdirAll(filepath.Dir(replace[path]), 0o777); err != nil {
			return "", err
		}
		if err := os.WriteFile(replace[path], []byte(text), 0o666); err != nil {
			return "", err
		}
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	name := filepath.Join(dir, "overlay.json")
	return name, os.WriteFile(name, list, 0o666)
}

// withSwitches returns the text of s, in which each changed function begins with a switch for each of its guards.
func (s *source) withSwitches(c *changes) (string, error) {
	edits := slices.Clone(c.declarations)
	for f, byGuard := range c.functions {
		from, to := s.span(f.Body)
		// Errors and stack traces give the lines of the real file.
		renumber := fmt.Sprintf("/*line :%d:1*/", s.lines.Line(f.Body.Pos()))
		for _, guard := range slices.Sorted(maps.Keys(byGuard)) {
			body, err := s.edited(from, to, byGuard[guard])
			if err != nil {
				return "", err
			}
			branch := fmt.Sprintf("if withoutGuard == %q { %s }; %s", guard, s.runInstead(f, body), renumber)
			edits = append(edits, edit{from + 1, from + 1, branch})
		}
	}
	return s.edited(0, len(s.text), edits)
}

// runInstead returns statements that run body in place of f's own. It becomes a function literal,
// since in a mere block its labels would clash with f's, and := would shadow f's results.
func (s *source) runInstead(f *ast.FuncDecl, body string) string {
	if f.Type.Results == nil {
		return "func() " + body + "(); return"
	}
	from, to := s.span(f.Type.Results)
	return "return func() " + s.text[from:to] + " " + body + "()"
}
