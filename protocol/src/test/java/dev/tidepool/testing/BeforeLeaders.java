package dev.tidepool.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.condition.DisabledIf;

/**
 * A test that holds only while callers propose for themselves and new cells are not anchored. It is skipped when callers
 * go through leaders. Each must be rewritten, or deleted with its mechanism, when that becomes the only path.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@DisabledIf("dev.tidepool.testing.Callers#goThroughLeaders")
public @interface BeforeLeaders {
    /** What it relies on. */
    String value();
}
