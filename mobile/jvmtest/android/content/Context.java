package android.content;

/** Replaces the only Android class that the generated code names. */
public class Context {}
