package dev.tidepool.cell;

import java.util.List;

/** An action's answer and the state it leaves, which is the very same object if it changed nothing. */
public record Effect(CellState state, Result result) {
    static Effect of(Verdict verdict, CellState state) {
        return new Effect(state, new Result(verdict, state.record(), List.of()));
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean unchangedFrom(CellState before) {
        return state == before;
    }
}
