package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// blocksSQL reports whether uncommitted rows in a table can make another session's rows wait.
const blocksSQL = `
	SELECT EXISTS (SELECT FROM pg_index WHERE (indisunique OR indisexclusion)
		AND indrelid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(to_regclass($1))) || to_regclass($1)::oid))`

func (t Table) copySQL(names string) string {
	return fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", t, names)
}

// insertSQL takes an array for each column.
func (t Table) insertSQL() string {
	var arrays []string
	for i, c := range columns {
		arrays = append(arrays, fmt.Sprintf("unnest($%d::%s[])", i+1, c.Type))
	}
	return fmt.Sprintf("INSERT INTO %s (%s) SELECT %s", t, columnNames(), strings.Join(arrays, ", "))
}

// insert stores rows. No timeout of the server ends a COPY whose sink is frozen, and a successor may lack the right to end it.
// So rows that could make the successor's wait go by statements that have all their input before they begin.
// Until then the session counts as idle, which is timed out.
func (t Table) insert(ctx context.Context, tx pgx.Tx, rows *rowSource) (count int64, err error) {
	var blocks bool
	if err := tx.QueryRow(ctx, blocksSQL, t.String()).Scan(&blocks); err != nil {
		return 0, err
	} else if !blocks {
		return rows.copyInto(ctx, tx, t)
	}
	// It is prepared apart, since the server's timer stops at the first message of a statement.
	statement, err := tx.Prepare(ctx, t.insertSQL(), t.insertSQL())
	if err != nil {
		return 0, err
	}
	err = rows.send(func(data *chunkReader) error {
		for {
			chunk, err := data.next()
			if err != nil || string(chunk) == copyTrailer {
				return err
			} else if len(chunk) == 0 {
				continue
			}
			inserted, err := tx.Conn().PgConn().ExecPrepared(ctx, statement.Name, asArrays(tx.Conn().TypeMap(), chunk, statement.ParamOIDs), []int16{pgtype.BinaryFormatCode}, nil).Close()
			if err != nil {
				return err
			}
			count += inserted.RowsAffected()
		}
	})
	return count, err
}

// asArrays turns rows in COPY's binary format into an array of the given type for each column. Both formats write a value alike.
//
//	| dimensions 4 | has nulls 4, which the server ignores | element's type 4 | count 4 | first index 4 | values |
func asArrays(known *pgtype.Map, rows []byte, types []uint32) [][]byte {
	const countAt = 12
	arrays, count := make([][]byte, len(types)), uint32(0)
	for i, oid := range types {
		array, _ := known.TypeForOID(oid)
		for _, field := range [...]uint32{1, 0, array.Codec.(*pgtype.ArrayCodec).ElementType.OID, 0, 1} {
			arrays[i] = be.AppendUint32(arrays[i], field)
		}
	}
	for ; len(rows) > 0; count++ {
		rows = rows[2:]
		for i := range arrays {
			size := 4 + max(0, int32(be.Uint32(rows)))
			arrays[i], rows = append(arrays[i], rows[:size]...), rows[size:]
		}
	}
	for _, array := range arrays {
		be.PutUint32(array[countAt:], count)
	}
	return arrays
}
