package dev.slicerelay.rules;

/**
 * The result of compiling a rules file.
 *
 * @param bindings opaque text, which is stored with the rules file and passed to later compilations
 */
public record Compilation(Definition definition, String bindings) {}
