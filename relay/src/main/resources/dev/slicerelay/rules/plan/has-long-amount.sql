-- An aggregate: whether any {value} is neither a 64-bit integer nor a normal double of at most 15 significant digits.
bool_or(NOT ({value} = trunc({value}) AND {value} BETWEEN -9223372036854775808 AND 9223372036854775807)
        AND abs({value}) < 'Infinity'
        AND (length(btrim(translate({value}::text, '-.', ''), '0')) > 15 OR abs({value}) < 1e-307 OR abs({value}) >= 1e308))
