package dev.slicerelay.office.apply.sqlite.syntax;

import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits a SQLite CREATE TABLE statement, and keeps every column and constraint that an edit does not name. */
public final class SqliteTableDefinition {
    /** A token with its leading white space: a comment, a quoted name or string, a word, or one other character. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?s)\\s*(?:--[^\\n]*|/\\*.*?\\*/|(?:\"[^\"]*\")+|(?:'[^']*')+|(?:`[^`]*`)+|\\[[^]]*]|[\\w$\\P{ASCII}]+|\\S)");

    private static final Set<String> COLUMN_CONSTRAINT_KEYWORDS = Set.of(
            "CONSTRAINT",
            "PRIMARY",
            "NOT",
            "NULL",
            "UNIQUE",
            "CHECK",
            "DEFAULT",
            "COLLATE",
            "REFERENCES",
            "GENERATED",
            "AS");
    private static final Set<String> PRIMARY_KEY_KEYWORDS = Set.of(
            "PRIMARY",
            "KEY",
            "ASC",
            "DESC",
            "ON",
            "CONFLICT",
            "ROLLBACK",
            "ABORT",
            "FAIL",
            "IGNORE",
            "REPLACE",
            "AUTOINCREMENT");

    private static final Set<String> TABLE_CONSTRAINT_KEYWORDS =
            Set.of("CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN");
    private static final String TYPE_CHECK = SqlText.OWN_PREFIX + "strict_type";

    /** The tokens of each column definition and table constraint. */
    private final List<List<String>> elements = new ArrayList<>();

    private boolean strict;
    private boolean withoutRowid;

    public SqliteTableDefinition(String statement) {
        int depth = 0;
        for (String token : removeQualifiers(splitTokens(statement))) {
            String keyword = toKeyword(token);
            if (keyword.equals(")")) {
                depth--;
            }
            if (keyword.equals(depth == 0 ? "(" : ",") && depth <= 1) {
                elements.add(new ArrayList<>());
            } else if (depth > 0) {
                elements.getLast().add(token);
            } else if (!elements.isEmpty()) {
                strict |= keyword.equals("STRICT");
                withoutRowid |= keyword.equals("ROWID");
            }
            if (keyword.equals("(")) {
                depth++;
            }
        }
    }

    public String formatStatement(TableName name) {
        StringJoiner options = new StringJoiner(",");
        if (withoutRowid) {
            options.add(" WITHOUT ROWID");
        }
        if (strict) {
            options.add(" STRICT");
        }
        return "CREATE TABLE " + name.toSql() + " (\n  "
                + SqlText.joinEach(
                        elements, ",\n  ", tokens -> String.join("", tokens).strip()) + "\n)" + options;
    }

    /** Returns the {@code termCount} terms of a CREATE INDEX statement, without their sort orders. */
    public List<String> listIndexExpressions(int termCount) {
        return elements.stream()
                .limit(termCount)
                .map(tokens -> tokens.size() > 1 && Set.of("ASC", "DESC").contains(toKeyword(tokens.getLast()))
                        ? tokens.subList(0, tokens.size() - 1)
                        : tokens)
                .map(tokens -> String.join("", tokens))
                .toList();
    }

    public boolean isWithoutRowid() {
        return withoutRowid;
    }

    /** Returns a name of the rowid that no column hides, if the table has a rowid. */
    public Optional<String> findRowidName() {
        return Stream.of("rowid", "_rowid_", "oid")
                .filter(name -> !withoutRowid && elements.stream().noneMatch(element -> hasName(element, name)))
                .findFirst();
    }

    private static boolean hasName(List<String> element, String name) {
        return SqliteSyntax.NAME_ORDER.compare(unquoteName(element.getFirst()), name) == 0;
    }

    public void setWithoutRowid(boolean value) {
        withoutRowid = value;
    }

    public void addConstraint(String definition) {
        elements.add(splitTokens(definition));
    }

    public void removeConstraint(String name) {
        elements.removeIf(tokens -> findKeyword(tokens, "CONSTRAINT") == 0
                && unquoteName(tokens.get(1)).equals(name));
    }

    /** Sets the parent columns of a foreign key. Its id in {@code pragma_foreign_key_list} counts from the last one. */
    public void setReferencedColumns(int keyId, List<String> columnNames) {
        int remainingCount = keyId;
        for (List<String> tokens : elements.reversed()) {
            for (int index = tokens.size() - 1; index >= 0; index--) {
                if (toKeyword(tokens.get(index)).equals("REFERENCES") && remainingCount-- == 0) {
                    List<String> rest = tokens.subList(index + 2, tokens.size());
                    if (findKeyword(rest, "(") == 0) {
                        rest.subList(0, findKeyword(rest, ")") + 1).clear();
                    }
                    rest.addAll(0, splitTokens(" (" + SqlText.quoteNames(columnNames) + ")"));
                    return;
                }
            }
        }
    }

    public void removePrimaryKey() {
        withoutRowid = false;
        for (List<String> tokens : elements) {
            int start = findKeyword(tokens, "PRIMARY");
            if (start < 0) {
                continue;
            }
            int end = start;
            while (end < tokens.size() && PRIMARY_KEY_KEYWORDS.contains(toKeyword(tokens.get(end)))) {
                end++;
            }
            if (start >= 2 && toKeyword(tokens.get(start - 2)).equals("CONSTRAINT")) {
                start -= 2;
            }
            tokens.subList(start, start == 0 ? tokens.size() : end).clear();
        }
        elements.removeIf(List::isEmpty);
    }

    /** Removes each DEFAULT clause of the column, with its constraint name. */
    public void removeDefault(String columnName) {
        List<String> tokens = findColumn(columnName);
        for (int start = tokens.size() - 2; start > 0; start--) {
            // A foreign key may have the action SET DEFAULT.
            if (toKeyword(tokens.get(start)).equals("DEFAULT")
                    && !toKeyword(tokens.get(start - 1)).equals("SET")) {
                int end = findNextConstraint(tokens, start + 1);
                if (start > 2 && toKeyword(tokens.get(start - 2)).equals("CONSTRAINT")) {
                    start -= 2;
                }
                tokens.subList(start, end).clear();
                tokens.add(start, " ");
            }
        }
    }

    /** Returns the index of the constraint after the value at {@code valueIndex}, or the number of tokens. */
    private static int findNextConstraint(List<String> tokens, int valueIndex) {
        int depth = 0;
        for (int index = valueIndex; index < tokens.size(); index++) {
            String keyword = toKeyword(tokens.get(index));
            if (depth == 0 && index > valueIndex && COLUMN_CONSTRAINT_KEYWORDS.contains(keyword)) {
                return index;
            }
            depth += keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
        }
        return tokens.size();
    }

    /** Returns the collations that any {@code statement} names. */
    public static List<String> listCollations(String statement) {
        List<String> tokens = splitTokens(statement);
        return IntStream.range(1, tokens.size())
                .filter(index -> toKeyword(tokens.get(index - 1)).equals("COLLATE"))
                .mapToObj(index -> unquoteName(tokens.get(index)))
                .toList();
    }

    public String getCollation(String columnName) {
        List<String> tokens = findColumn(columnName);
        String collation = "BINARY";
        for (int index = 0; index < tokens.size(); index = findNextConstraint(tokens, index)) {
            if (toKeyword(tokens.get(index)).equals("COLLATE")) {
                collation = unquoteName(tokens.get(index + 1));
            }
        }
        return collation;
    }

    /** Returns the clause AS of a generated column, with any STORED or VIRTUAL. */
    String getGenerationClause(String columnName) {
        List<String> tokens = findColumn(columnName);
        int start = 0;
        while (!toKeyword(tokens.get(start)).equals("AS")) {
            start = findNextConstraint(tokens, start);
        }
        return String.join("", tokens.subList(start, findNextConstraint(tokens, start)));
    }

    private List<String> findColumn(String columnName) {
        return elements.stream()
                .filter(element -> hasName(element, columnName))
                .findFirst()
                .orElseThrow();
    }

    public void setColumnType(String columnName, String type) {
        String adaptedType = adaptType(type);
        removeTypeCheck(columnName);
        List<String> tokens = findColumn(columnName);
        int collation = findKeyword(tokens, "COLLATE");
        if (collation > 0 && toKeyword(tokens.get(collation + 1)).equals("RTRIM")) {
            tokens.subList(collation, collation + 2).clear();
        }
        while (tokens.size() > 1 && !COLUMN_CONSTRAINT_KEYWORDS.contains(toKeyword(tokens.get(1)))) {
            tokens.remove(1);
        }
        tokens.add(1, " " + adaptedType + " ");
    }

    public boolean isStrict() {
        return strict;
    }

    /** Makes generated columns read {@code targetName} instead of {@code columnName}, which must be quoted. Returns whether any did. */
    public boolean redirectGeneratedColumns(String columnName, String targetName) {
        String quotedName = SqlText.quoteName(columnName);
        List<List<String>> columns = elements.stream()
                .filter(tokens -> !hasName(tokens, columnName)
                        && Collections.indexOfSubList(
                                        tokens.stream()
                                                .map(SqliteTableDefinition::toKeyword)
                                                .toList(),
                                        List.of("AS", "("))
                                > 0
                        && String.join("", tokens).contains(quotedName))
                .toList();
        columns.forEach(tokens -> tokens.replaceAll(token -> token.replace(quotedName, SqlText.quoteName(targetName))));
        return !columns.isEmpty();
    }

    /** Returns the name of {@code type} in this table. No type of a STRICT table has NUMERIC affinity, so that {@linkplain #replaceStrictness ends}. */
    public String adaptType(String type) {
        if (type.equals("NUMERIC")) {
            replaceStrictness();
        }
        return strict && type.isEmpty() ? "ANY" : type;
    }

    /** Replaces STRICT by a CHECK constraint on each column that refuses the same values. Every column keeps its affinity. */
    private void replaceStrictness() {
        for (List<String> tokens : elements) {
            if (!strict || TABLE_CONSTRAINT_KEYWORDS.contains(toKeyword(tokens.getFirst()))) {
                continue;
            }
            String type = unquoteName(tokens.get(1)).toLowerCase(Locale.ROOT);
            if (type.equals("any")) {
                tokens.remove(1);
            } else {
                tokens.addAll(splitTokens(" CONSTRAINT " + TYPE_CHECK + " CHECK (typeof("
                        + SqlText.quoteName(unquoteName(tokens.getFirst())) + ") IN ('"
                        + getStorageClass(type) + "', 'null'))"));
            }
        }
        strict = false;
    }

    /** Returns the result of {@code typeof} for a value of a STRICT table's {@code type} other than ANY. */
    static String getStorageClass(String type) {
        return type.equalsIgnoreCase("int") ? "integer" : type.toLowerCase(Locale.ROOT);
    }

    /** Returns the expression of each CHECK constraint, in its parentheses. */
    List<String> listCheckExpressions() {
        List<String> expressions = new ArrayList<>();
        for (List<String> tokens : elements) {
            int start = -1;
            int depth = 0;
            for (int index = 0; index < tokens.size(); index++) {
                String keyword = toKeyword(tokens.get(index));
                depth += keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
                if (keyword.equals("CHECK")) {
                    start = index + 1;
                } else if (start >= 0 && depth == 0) {
                    expressions.add(String.join("", tokens.subList(start, index + 1)));
                    start = -1;
                }
            }
        }
        return expressions;
    }

    /** Returns whether the column was restricted to one storage class. It keeps its affinity. */
    public boolean permitAnyStorageClass(String columnName) {
        boolean wasStrict = strict;
        replaceStrictness();
        return removeTypeCheck(columnName) || wasStrict;
    }

    private boolean removeTypeCheck(String columnName) {
        List<String> tokens = findColumn(columnName);
        int nameIndex = findKeyword(tokens, toKeyword(TYPE_CHECK));
        if (nameIndex > 0) {
            tokens.subList(nameIndex - 1, findNextConstraint(tokens, nameIndex + 1))
                    .clear();
        }
        return nameIndex > 0;
    }

    /** Returns the one of the upper-case {@code keywords} that occurs first in any {@code statement}, or null. */
    public static @Nullable String findFirstKeyword(String statement, List<String> keywords) {
        if (keywords.stream().noneMatch(statement.toUpperCase(Locale.ROOT)::contains)) {
            return null;
        }
        return splitTokens(statement).stream()
                .map(SqliteTableDefinition::toKeyword)
                .filter(keywords::contains)
                .findFirst()
                .orElse(null);
    }

    /** Returns a stored CREATE {@code statement} with {@code name} after the first upper-case {@code keyword}. */
    public static String replaceObjectName(String statement, String keyword, String name) {
        List<String> tokens = splitTokens(statement);
        tokens.set(findKeyword(tokens, keyword) + 1, " " + SqlText.quoteName(name));
        return String.join("", tokens);
    }

    /** Returns {@code statement} with {@code to} in each INDEXED BY clause that names {@code from}. */
    public static String replaceIndexName(String statement, String from, String to) {
        List<String> tokens = splitTokens(statement);
        for (int index = 2; index < tokens.size(); index++) {
            if (toKeyword(tokens.get(index - 2)).equals("INDEXED")
                    && toKeyword(tokens.get(index - 1)).equals("BY")
                    && SqliteSyntax.NAME_ORDER.compare(unquoteName(tokens.get(index)), from) == 0) {
                tokens.set(index, " " + SqlText.quoteName(to));
            }
        }
        return tokens.equals(splitTokens(statement)) ? statement : String.join("", tokens);
    }

    /** Returns a stored CREATE TRIGGER {@code statement} with {@code timing} in place of its BEFORE or INSTEAD OF. */
    public static String replaceTriggerTiming(String statement, String timing) {
        List<String> tokens = splitTokens(statement);
        if (toKeyword(tokens.set(3, " " + timing)).equals("INSTEAD")) {
            tokens.remove(4);
        }
        return String.join("", tokens);
    }

    /** Returns the tokens without comments. */
    public static List<String> splitTokens(String sql) {
        List<String> tokens = new ArrayList<>();
        String separator = "";
        for (String token : TOKEN.matcher(sql).results().map(MatchResult::group).toList()) {
            boolean isComment = token.strip().startsWith("--") || token.strip().startsWith("/*");
            if (!isComment) {
                tokens.add(separator + token);
            }
            separator = isComment ? " " : "";
        }
        return tokens;
    }

    /** Removes the table and schema names from a CHECK constraint's columns, so that it is valid under another table name. */
    public static List<String> removeQualifiers(List<String> tokens) {
        List<String> result = new ArrayList<>();
        for (String token : tokens) {
            int size = result.size();
            if (size >= 2
                    && toKeyword(result.getLast()).equals(".")
                    && !startsWithDigit(result.get(size - 2))
                    && !startsWithDigit(token)) {
                result.subList(size - 2, size).clear();
                result.add(" " + SqlText.quoteName(unquoteName(token)));
            } else {
                result.add(token);
            }
        }
        return result;
    }

    private static boolean startsWithDigit(String token) {
        char first = token.strip().charAt(0);
        return first >= '0' && first <= '9';
    }

    public static int findKeyword(List<String> tokens, String keyword) {
        return tokens.stream().map(SqliteTableDefinition::toKeyword).toList().indexOf(keyword);
    }

    /** Replaces the last keyword of each ON CONFLICT ROLLBACK in {@code sql}, with its leading white space, by {@code policy}. */
    public static String replaceRollbackPolicy(String sql, String policy) {
        List<String> keywords = new ArrayList<>(List.of("", ""));
        return TOKEN.matcher(sql).replaceAll(token -> {
            boolean isPolicy = toKeyword(token.group()).equals("ROLLBACK")
                    && keywords.reversed().subList(0, 2).equals(List.of("CONFLICT", "ON"));
            splitTokens(token.group()).forEach(text -> keywords.add(toKeyword(text)));
            return Matcher.quoteReplacement(isPolicy ? policy : token.group());
        });
    }

    public static String toKeyword(String token) {
        return token.strip().toUpperCase(Locale.ROOT);
    }

    public static String unquoteName(String token) {
        String name = token.strip();
        String quote = name.substring(0, 1);
        return "\"'`[".contains(quote) ? name.substring(1, name.length() - 1).replace(quote + quote, quote) : name;
    }
}
