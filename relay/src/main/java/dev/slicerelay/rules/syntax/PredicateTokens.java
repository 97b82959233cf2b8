package dev.slicerelay.rules.syntax;

import dev.slicerelay.io.Statements;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cursor over the SQL tokens of a predicate, without whitespace and comments. */
public final class PredicateTokens {
    private static final Pattern TOKEN = Pattern.compile("""
            (?<SKIPPED> [\\s\\h]+ | --[^\\r\\n]* | /\\* (?: [^*/] | \\*(?!/) | /(?!\\*) )*+ \\*/ )
            | (?<STRING> [eE]' (?: [^'\\\\] | \\\\. | '' )*+ ' | ' (?: [^'] | '' )*+ ' )
            | (?<NUMBER> (?: \\d++ \\.?+ \\d*+ | \\.\\d++ ) (?: [eE][+-]?\\d++ )?+ (?! \\w ) )
            | (?<WORD> (?i: now \\s*+ \\( \\s*+ \\) ) | [a-zA-Z_[^\\p{ASCII}\\h]] [\\w$[^\\p{ASCII}\\h]]* )
            | (?<QUOTED> " (?: [^"] | "" )++ " )
            | (?<SYMBOL> <> | != | <= | >= | :: | . )
            """, Pattern.COMMENTS | Pattern.DOTALL);

    private final List<Kind> kinds = new ArrayList<>();
    private final List<String> texts = new ArrayList<>();
    private int index;

    public PredicateTokens(String sql) {
        Matcher matcher = TOKEN.matcher(sql);
        while (matcher.find()) {
            for (Kind kind : Kind.values()) {
                if (matcher.group(kind.name()) != null) {
                    kinds.add(kind);
                    texts.add(matcher.group());
                }
            }
        }
    }

    public int getIndex() {
        return index;
    }

    public boolean isAt(Kind kind) {
        return index < kinds.size() && kinds.get(index) == kind;
    }

    /** Returns the current token in lower case, or the empty string at the end. */
    public String peekText() {
        return index < texts.size() ? Statements.foldAsciiCase(texts.get(index)) : "";
    }

    public String readText() {
        return texts.get(index++);
    }

    /** Skips the current token if it is the symbol or lower-case keyword {@code expected}. */
    public boolean acceptText(String expected) {
        boolean matches = peekText().equals(expected);
        index += matches ? 1 : 0;
        return matches;
    }

    public void expectText(String expected) {
        if (!acceptText(expected)) {
            throw createSyntaxError("\"" + expected.toUpperCase(Locale.ROOT) + "\"");
        }
    }

    public void replacePrevious(String text) {
        texts.set(index - 1, text);
    }

    /** Replaces the first string literal at or after the index {@code start}. */
    public void replaceNextString(int start, String literal) {
        texts.set(findNextString(start), literal);
    }

    /** Returns the first string literal at or after the index {@code start}. */
    public String getNextString(int start) {
        return texts.get(findNextString(start));
    }

    public boolean hasToken(String text) {
        return texts.contains(text);
    }

    private int findNextString(int start) {
        return start + kinds.subList(start, kinds.size()).indexOf(Kind.STRING);
    }

    /** Returns whether the current token is now() or current_timestamp. */
    public boolean isAtCurrentTime() {
        return isAt(Kind.WORD)
                && (peekText().equals("current_timestamp") || peekText().endsWith(")"));
    }

    /** Returns {@code sql} with the timestamptz expression {@code now} in place of the clock. The session's zone must be UTC. */
    public static String replaceClock(String sql, String now) {
        PredicateTokens tokens = new PredicateTokens(sql);
        for (; tokens.index < tokens.texts.size(); tokens.index++) {
            if (tokens.isAtCurrentTime() || tokens.peekText().equals("current_date")) {
                tokens.texts.set(tokens.index, "(" + now + ")" + (tokens.isAtCurrentTime() ? "" : "::date"));
            }
        }
        return tokens.formatAll();
    }

    public static boolean readsClock(String sql) {
        return !replaceClock(sql, "").equals(new PredicateTokens(sql).formatAll());
    }

    public String formatAll() {
        return String.join(" ", texts);
    }

    /** Returns the tokens from {@code start} up to the cursor. */
    public String formatSql(int start) {
        return String.join(" ", texts.subList(start, index));
    }

    public PredicateException createSyntaxError(String expected) {
        return new PredicateException("expected " + expected + ", found "
                + (index < texts.size() ? "\"" + texts.get(index) + "\"" : "the end")
                + "; a predicate consists of columns, constants, comparisons, IN, BETWEEN, IS, LIKE, AND, OR and NOT");
    }

    public enum Kind {
        STRING,
        NUMBER,
        WORD,
        QUOTED,
        SYMBOL
    }
}
