package dev.slicerelay.testkit.oracle;

import dev.slicerelay.testkit.Queries;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/**
 * Formats the rows of one query as single lines that are equal exactly when the rows are, in PostgreSQL or SQLite:
 * {@code table column=value ...}, with the columns sorted by name.
 *
 * <p>A PostgreSQL value is first converted to the storage class and form that the manual gives for SQLite, so a wrong
 * storage class is a difference too. Trailing zeros of a decimal fraction and the padding of character(n) are ignored,
 * as in PostgreSQL's equality.
 */
public final class CanonicalRowFormatter {
    /** The column that offices add to a table without a key. */
    private static final String ADDED_KEY_COLUMN = "_slicerelay_key";

    /** Starts the name of the column in which a SQLite office stores the exact digits of a rounded number. */
    static final String DIGITS_PREFIX = "_slicerelay_digits_";

    private static final int MAX_DOUBLE_PRECISION = 15;
    private static final Pattern PADDED_DECIMAL = Pattern.compile("-?\\d+\\.\\d*0");
    private static final Pattern ISO_TIMESTAMP = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d) ([\\d:]+)\\.?(\\d*)(\\+00)?");

    private static final String KEY_COLUMNS_QUERY =
            Queries.loadResource(CanonicalRowFormatter.class, "read-key-columns.sql");

    private final String tableName;
    private final int firstColumnIndex;
    private final Map<Integer, Boolean> ignoresPaddingByColumn = new HashMap<>();
    private final SortedMap<String, Integer> columnIndexes = new TreeMap<>();
    private final Map<String, Integer> digitsIndexes = new HashMap<>();
    private @Nullable Set<String> keyColumns;

    /** Creates a formatter of the result columns from {@code firstColumnIndex} (1-based) on. */
    public CanonicalRowFormatter(String tableName, int firstColumnIndex) {
        this.tableName = tableName;
        this.firstColumnIndex = firstColumnIndex;
    }

    /** Returns a 64-bit hash of {@code row}. The sum over a set of rows is that set's digest. */
    public static long hashRow(String row) {
        long hash = row.length();
        for (int index = 0; index < row.length(); index++) {
            hash = (hash ^ row.charAt(index)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 32;
        }
        return new SplittableRandom(hash).nextLong();
    }

    /** Returns {@code rows} as a set, in which each repetition of a row ends with its number. */
    static Set<String> numberDuplicates(List<String> rows) {
        Set<String> distinctRows = new LinkedHashSet<>();
        Map<String, Integer> repetitionCounts = new HashMap<>();
        for (String row : rows) {
            if (!distinctRows.add(row)) {
                distinctRows.add(row + " #" + repetitionCounts.merge(row, 1, Integer::sum));
            }
        }
        return distinctRows;
    }

    /** Formats the current row of {@code result}. A PostgreSQL session must have the time zone UTC. */
    public String formatRow(ResultSet result) throws SQLException {
        if (columnIndexes.isEmpty()) {
            ResultSetMetaData metadata = result.getMetaData();
            for (int index = firstColumnIndex; index <= metadata.getColumnCount(); index++) {
                columnIndexes.put(metadata.getColumnLabel(index), index);
            }
            columnIndexes.remove(ADDED_KEY_COLUMN);
            for (String name : List.copyOf(columnIndexes.keySet())) {
                if (name.startsWith(DIGITS_PREFIX)) {
                    digitsIndexes.put(name.substring(DIGITS_PREFIX.length()), columnIndexes.remove(name));
                }
            }
        }
        StringBuilder row = new StringBuilder(tableName);
        for (Map.Entry<String, Integer> column : columnIndexes.entrySet()) {
            Object value = result instanceof PgResultSet postgresResult
                    ? convertValue(postgresResult, column.getValue())
                    : readSqliteValue(result, column.getValue(), column.getKey());
            row.append(' ').append(column.getKey()).append('=').append(formatValue(value));
        }
        return row.toString();
    }

    private @Nullable Object readSqliteValue(ResultSet result, int index, String columnName) throws SQLException {
        Object value = result.getObject(index);
        Integer digitsIndex = digitsIndexes.get(columnName);
        String digits = digitsIndex == null ? null : result.getString(digitsIndex);
        if (digits != null) {
            double nearest = Math.clamp(Double.parseDouble(digits), -Double.MAX_VALUE, Double.MAX_VALUE);
            boolean isRounded =
                    value instanceof Number number && Math.abs(number.doubleValue() - nearest) <= Math.ulp(nearest);
            return isRounded ? new BigDecimal(digits) : value + " with the digits " + digits;
        }
        if (!(value instanceof String text) || !text.endsWith(" ")) {
            return value;
        }
        Boolean ignoresPadding = ignoresPaddingByColumn.get(index);
        if (ignoresPadding == null) {
            // A character(n) column has the collation RTRIM, which only a comparison reveals.
            String column = Queries.quoteIdentifier(columnName);
            String query = "SELECT 1 FROM " + Queries.quoteIdentifier(tableName) + " WHERE " + column + " = " + column
                    + " || ' ' LIMIT 1";
            ignoresPadding = !Queries.queryStrings(result.getStatement().getConnection(), query)
                    .isEmpty();
            ignoresPaddingByColumn.put(index, ignoresPadding);
        }
        return ignoresPadding ? removePadding(text) : text;
    }

    private static String removePadding(String text) {
        return text.endsWith(" ") ? text.replaceFirst(" +\\z", "") : text;
    }

    private @Nullable Object convertValue(PgResultSet result, int index) throws SQLException {
        String text = result.getString(index);
        if (text == null || text.equals("NaN")) {
            return text;
        }
        return switch (result.getColumnOID(index)) {
            case Oid.INT2, Oid.INT4, Oid.INT8 -> Long.valueOf(text);
            case Oid.BOOL -> text.equals("t") ? 1 : 0;
            case Oid.FLOAT4, Oid.FLOAT8 -> Double.valueOf(text);
            case Oid.NUMERIC -> {
                int precision = result.getMetaData().getPrecision(index);
                yield precision > 0 && precision <= MAX_DOUBLE_PRECISION
                        ? new BigDecimal(text)
                        : convertAmount(result, index, text);
            }
            case Oid.MONEY -> convertAmount(result, index, text);
            case Oid.BPCHAR -> removePadding(text);
            case Oid.BYTEA -> result.getBytes(index);
            case Oid.TIMESTAMP, Oid.TIMESTAMPTZ -> {
                Matcher parts = ISO_TIMESTAMP.matcher(text);
                yield parts.matches()
                        ? parts.group(1) + "T" + parts.group(2) + "." + (parts.group(3) + "000000").substring(0, 6)
                                + (parts.group(4) == null ? "" : "Z")
                        : text;
            }
            default -> text;
        };
    }

    /** Converts money under the C locale, or a numeric whose declared precision exceeds that of a double. */
    private Object convertAmount(ResultSet result, int index, String text) throws SQLException {
        if (keyColumns == null) {
            keyColumns = Set.copyOf(Queries.queryStrings(result.getStatement().getConnection(), KEY_COLUMNS_QUERY));
        }
        if (keyColumns.contains(tableName + "." + result.getMetaData().getColumnLabel(index))) {
            return text;
        }
        if (text.endsWith("Infinity")) {
            return Double.valueOf(text);
        }
        return new BigDecimal(text.replaceAll("[$,]", ""));
    }

    private static String formatValue(@Nullable Object value) {
        return switch (value) {
            case null -> "NULL";
            case byte[] bytes -> "x'" + HexFormat.of().formatHex(bytes) + "'";
            case BigDecimal decimal -> decimal.stripTrailingZeros().toPlainString();
            // The smallest reals have several shortest forms, of one or two digits, such as 1e-45 and 1.4e-45.
            case Double number
            when number.floatValue() != 0
                    && Math.abs(number) < 1e-42
                    && BigDecimal.valueOf(number).precision() <= 2 -> Float.toString(number.floatValue());
            case Double number when Double.isFinite(number) -> formatValue(BigDecimal.valueOf(number));
            case String text
            when text.endsWith("0") && PADDED_DECIMAL.matcher(text).matches() ->
                "'" + text.replaceFirst("\\.?0+$", "") + "'";
            case String text ->
                Queries.quoteLiteral(
                        text.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r"));
            default -> value.toString();
        };
    }
}
