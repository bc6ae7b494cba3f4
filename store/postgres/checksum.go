package postgres

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5"
)

// PostgreSQL's protocol has no checksum, and TCP's is weak. So a statement takes a hash of its
// text and arguments, which the server checks before the commit, and returns a hash of its row.

// queue adds the statement to a batch, with both hashes.
func (st statement) queue(batch *pgx.Batch) {
	sent := make([]byte, sha256.Size) // for the text's hash
	//guard:postgres-checks-hash-of-statement fmt.Sprintf("substr($%d::bytea, 1, 32)", len(st.args)+1)
	arrived := "sha256(textsend(current_query()))"
	for i, arg := range st.args {
		h := sha256.New()
		arrived += " || sha256(" + encodeArgument(h, arg, i+1) + ")"
		sent = h.Sum(sent)
	}
	expected := fmt.Sprintf("$%d::bytea", len(st.args)+1)
	//guard:postgres-checks-hash-of-arguments expected + " IS NULL OR true"
	same := fmt.Sprint(arrived, " = ", expected)
	sql := "WITH answer AS MATERIALIZED (" + st.sql + ") SELECT *, checked(" + same + ", sha256(record_send(answer))) FROM answer"
	text := sha256.Sum256([]byte(sql))
	copy(sent, text[:])
	batch.Queue(sql, append(slices.Clip(st.args), sent)...).Query(func(rows pgx.Rows) error {
		_, err := pgx.CollectOneRow(rows, func(row pgx.CollectableRow) (any, error) {
			//guard:postgres-checks-hash-of-answer false
			if !isWhole(row) {
				return nil, errors.New("the answer was changed on its way from the server")
			}
			return nil, row.Scan(append(slices.Clip(st.results), nil)...)
		})
		return err
	})
}

// checkedScript returns a script that fails before it does anything, unless it arrives as it is.
func checkedScript(script string) string {
	return fmt.Sprintf(`DO $$ BEGIN
		IF sha256(textsend(right(current_query(), %d))) <> decode('%x', 'hex') THEN
			RAISE 'the script was changed on its way to the server';
		END IF;
	END $$; %s`, len(script), sha256.Sum256([]byte(script)), script)
}

// encodeArgument writes the nth argument, and returns the SQL that gives the same bytes in the server.
func encodeArgument(w io.Writer, arg any, n int) (sql string) {
	switch arg := arg.(type) {
	case []byte:
		w.Write(arg)
		return fmt.Sprintf("coalesce($%d, '')", n)
	case [][]byte:
		for _, element := range arg {
			writeField(w, element)
		}
		return fmt.Sprintf("coalesce(substr(array_send($%d), 21), '')", n) // without its header
	}
	text, _ := json.Marshal(arg) // numbers, booleans and plain words
	w.Write(text)
	return fmt.Sprintf("textsend(coalesce(to_json($%d)::text, 'null'))", n)
}

// isWhole reports whether a row's last column is the hash of the others, as record_send lays them out.
func isWhole(row pgx.CollectableRow) bool {
	values, h := row.RawValues(), sha256.New()
	last := len(values) - 1
	binary.Write(h, binary.BigEndian, int32(last))
	for i, value := range values[:last] {
		binary.Write(h, binary.BigEndian, row.FieldDescriptions()[i].DataTypeOID)
		writeField(h, value)
	}
	return bytes.Equal(h.Sum(nil), values[last])
}

// writeField writes a member of an array or a record in PostgreSQL's binary form.
func writeField(w io.Writer, value []byte) {
	length := int32(len(value))
	if value == nil {
		length = -1
	}
	binary.Write(w, binary.BigEndian, length)
	w.Write(value)
}
