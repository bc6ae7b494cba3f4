package streams

import (
	"cmp"
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A record is written as those of its fields that are not zero, each after its number, and then a 0. One
// method lists the fields, for writing and reading alike. New fields go at the end of that list.
type coder struct {
	w       codec.Writer
	r       codec.Reader
	reading bool
	lending bool // texts are read in place
	field   byte
}

// next goes on to the next field, and reports whether its value follows.
func (c *coder) next(set bool) bool {
	c.field++
	if !c.reading {
		if set {
			c.w.Byte(c.field)
		}
		return set
	}
	ahead := c.r
	if ahead.Byte() != c.field {
		return false
	}
	c.r = ahead
	return true
}

// end ends a record, within another whose last field was outer.
func (c *coder) end(outer byte) {
	if c.field = outer; !c.reading {
		c.w.Byte(0)
	} else if c.r.Byte() != 0 {
		c.r.Fail()
	}
}

func (c *coder) flag(v *bool) {
	if c.next(*v) && c.reading {
		*v = true
	}
}

func number[T ~uint8 | ~uint64 | ~int64](c *coder, v *T) {
	switch {
	case !c.next(*v != 0):
	case c.reading:
		*v = T(c.r.Uint())
	default:
		c.w.Uint(uint64(*v))
	}
}

func (c *coder) text(v *string, limit int) {
	switch {
	case !c.next(*v != ""):
	case c.reading:
		if b := c.r.Bytes(); c.lending {
			*v = unsafe.String(unsafe.SliceData(b), len(b))
		} else {
			*v = string(b)
		}
		if len(*v) > limit {
			c.r.Fail()
		}
	default:
		c.w.String(*v)
	}
}

func (c *coder) bytes(v *[]byte) {
	switch {
	case !c.next(len(*v) > 0):
	case c.reading:
		*v = c.r.Bytes()
	default:
		c.w.Bytes(*v)
	}
}

func (c *coder) offset(v *Offset) {
	switch {
	case !c.next(*v != Offset{}):
	case c.reading:
		*v = Offset{c.r.Uint(), c.r.Uint()}
	default:
		c.w.Uint(v.Position)
		c.w.Uint(v.Index)
	}
}

// list is a field that holds records.
func list[T any](c *coder, v *[]T, limit int, fields func(*T, *coder)) {
	if !c.next(len(*v) > 0) {
		return
	}
	if !c.reading {
		c.w.Uint(uint64(len(*v)))
	} else if n := c.r.Count(); n <= limit {
		*v = make([]T, n)
	} else {
		c.r.Fail()
	}
	for i := range *v {
		outer := c.field
		c.field = 0
		fields(&(*v)[i], c)
		c.end(outer)
	}
}

func encode[T any](b []byte, v *T, fields func(*T, *coder)) []byte {
	c := coder{w: b}
	fields(v, &c)
	c.end(0)
	return c.w
}

// decode reads the one record that is in data.
func decode[T any](data []byte, fields func(*T, *coder)) (v T, err error) {
	c := coder{r: codec.NewReader(data), reading: true}
	fields(&v, &c)
	if c.end(0); c.r.Len() > 0 {
		c.r.Fail()
	}
	return v, c.r.Err()
}

// decodeAll reads the records of a command, or of its answer.
func decodeAll[T any](data []byte, fields func(*T, *coder)) (all []T, err error) {
	c := coder{r: codec.NewReader(data), reading: true}
	for c.r.Len() > 0 {
		if len(all) == MaxOps {
			return nil, codec.ErrDamaged
		}
		var zero T
		all = append(all, zero)
		fields(&all[len(all)-1], &c)
		c.end(0)
	}
	return all, c.r.Err()
}

func (e *Expiry) fields(c *coder) {
	number(c, &e.Kind)
	number(c, &e.Millis)
}

func (s *Segment) fields(c *coder) {
	number(c, &s.Group)
	number(c, &s.ID)
	c.offset(&s.From)
	c.offset(&s.To)
}

// A record that lies flat within another has its later fields apart, so that they can go at the end of that one's list too.

func (h *Head) fields(c *coder) {
	h.firstFields(c)
	h.laterFields(c)
}

func (h *Head) firstFields(c *coder) {
	number(c, &h.ID)
	c.text(&h.ContentType, MaxLabel)
	c.offset(&h.First)
	c.offset(&h.Tail)
	c.flag(&h.Closed)
	h.Expiry.fields(c)
	number(c, &h.Deadline)
	c.text(&h.Seq, MaxLabel)
	c.flag(&h.Forked)
	c.offset(&h.Base)
	number(c, &h.Forks)
	c.flag(&h.Deleted)
}

func (h *Head) laterFields(c *coder) {
	number(c, &h.Life)
	c.flag(&h.Unshared)
	list(c, &h.Inherited, maxAncestors, (*Stretch).fields)
	c.flag(&h.Watched)
	number(c, &h.Outages)
}

func (s *Stretch) fields(c *coder) {
	number(c, &s.Kin)
	number(c, &s.Upto)
}

func (r *Remains) fields(c *coder) {
	number(c, &r.ID)
	number(c, &r.Before)
	number(c, &r.Due)
}

func (o *Origin) fields(c *coder) {
	o.firstFields(c)
	o.laterFields(c)
}

func (o *Origin) laterFields(c *coder) {
	c.flag(&o.AtFirst)
	list(c, &o.Ancestors, maxAncestors, (*Ancestor).fields)
}

func (a *Ancestor) fields(c *coder) {
	number(c, &a.Life)
	number(c, &a.Upto)
}

func (o *Origin) firstFields(c *coder) {
	c.text(&o.Source, MaxPath)
	number(c, &o.Token)
	c.offset(&o.At)
	number(c, &o.Sub)
	list(c, &o.Segments, MaxDepth, (*Segment).fields)
	number(c, &o.SourceID)
}

func (o *Op) fields(c *coder) {
	number(c, &o.Verb)
	c.text(&o.Path, MaxPath)
	number(c, &o.ID)
	c.text(&o.ContentType, MaxLabel)
	c.bytes(&o.Data)
	number(c, &o.Upload.Token)
	number(c, &o.Upload.Parts)
	c.flag(&o.Close)
	o.Expiry.fields(c)
	c.text(&o.Seq, MaxLabel)
	c.text(&o.Producer.ID, MaxLabel)
	number(c, &o.Producer.Epoch)
	number(c, &o.Producer.Seq)
	c.text(&o.Key, MaxLabel)
	c.flag(&o.HasAt)
	c.offset(&o.At)
	c.offset(&o.First)
	o.Origin.firstFields(c)
	number(c, &o.Life)
	number(c, &o.Due)
	o.Remains.fields(c)
	o.Origin.laterFields(c)
	o.Trail.fields(c)
	number(c, &o.Kin)
}

func (t *Trail) fields(c *coder) {
	number(c, &t.Sender)
	list(c, &t.Links, MaxTrail, (*Link).fields)
}

func (l *Link) fields(c *coder) {
	number(c, &l.Number)
	number(c, &l.Nonce)
}

func (r *Result) fields(c *coder) {
	number(c, &r.Verdict)
	number(c, &r.ID)
	c.text(&r.ContentType, MaxLabel)
	c.offset(&r.From)
	c.offset(&r.Tail)
	c.flag(&r.Closed)
	number(c, &r.Epoch)
	number(c, &r.Seq)
	list(c, &r.Segments, MaxDepth, (*Segment).fields)
	c.flag(&r.Lapses)
	number(c, &r.Life)
	list(c, &r.Ancestors, maxAncestors, (*Ancestor).fields)
	number(c, &r.Kin)
}

func (q *Query) fields(c *coder) {
	number(c, &q.Kind)
	c.text(&q.Path, MaxPath)
	c.flag(&q.HasFrom)
	c.offset(&q.From)
	c.flag(&q.Within)
	c.flag(&q.One)
	q.Segment.fields(c)
	c.text(&q.After, MaxPath)
	number(c, &q.Limit)
	number(c, &q.Life)
	list(c, &q.Remains, maxRemains, (*Remains).fields)
	c.flag(&q.Text)
	number(c, &q.Kin)
	number(c, &q.Cut)
}

func (e *Entry) fields(c *coder) {
	c.text(&e.Path, MaxPath)
	number(c, &e.Token)
	e.Head.fields(c)
}

func (a *Answer) fields(c *coder) {
	number(c, &a.Verdict)
	a.Head.firstFields(c)
	c.flag(&a.Renew)
	c.offset(&a.From)
	c.offset(&a.Next)
	c.bytes(&a.Data)
	a.Rest.fields(c)
	c.flag(&a.Within)
	list(c, &a.Entries, MaxListed, (*Entry).fields)
	c.text(&a.Reached, MaxPath)
	list(c, &a.Remains, maxRemains, (*Remains).fields)
	a.Head.laterFields(c)
}

// AppendTo adds the op to a command.
func (o *Op) AppendTo(command []byte) []byte { return encode(command, o, (*Op).fields) }

// DecodeOps returns a command's ops, whose Data is part of the command.
func DecodeOps(command []byte) ([]Op, error) { return decodeAll(command, (*Op).fields) }

// DecodeResults returns what a command's answer says of each op.
func DecodeResults(answer []byte) ([]Result, error) { return decodeAll(answer, (*Result).fields) }

// EachOp lends visit a command's ops, each with its result. Their texts and bytes are part of the command and its answer.
func EachOp(command, answer []byte, visit func(*Op, *Result)) error {
	ops := coder{r: codec.NewReader(command), reading: true, lending: true}
	results := coder{r: codec.NewReader(answer), reading: true, lending: true}
	for op, result := new(Op), new(Result); ops.r.Len()+results.r.Len() > 0; visit(op, result) {
		*op, *result = Op{}, Result{}
		op.fields(&ops)
		ops.end(0)
		result.fields(&results)
		results.end(0)
		if err := cmp.Or(ops.r.Err(), results.r.Err()); err != nil {
			return err
		}
	}
	return nil
}

// Encode returns the query as the machine takes it.
func (q Query) Encode() []byte { return encode(nil, &q, (*Query).fields) }

// DecodeAnswer reads the answer to a query. Its Data is part of data.
func DecodeAnswer(data []byte) (Answer, error) { return decode(data, (*Answer).fields) }
