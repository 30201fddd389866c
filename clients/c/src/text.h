/* The little text that certificates and renewal need. */
#ifndef HG_TEXT_H
#define HG_TEXT_H

#include "bytes.h"

/* Takes the bytes before the first occurrence of a mark, and the mark. Without one it takes all, overruns and
 * returns false. */
bool hg_take_until(hg_input *in, const char *mark, hg_bytes *before);
bool hg_skip_past(hg_input *in, const char *mark);
bool hg_contains(hg_bytes text, const char *mark);
/* Takes digits, and the byte after them. A number that is too large wraps. */
uint64_t hg_take_decimal(hg_input *in);
/* Reads the first 16 hexadecimal digits of a text. */
uint64_t hg_hex_prefix(hg_bytes text);
void hg_put_hex(hg_output *out, hg_bytes bytes);
void hg_put_base64(hg_output *out, hg_bytes bytes);
/* Decodes base64 out of a JSON string, skipping its escapes. The output may begin at or before the text. */
void hg_put_from_base64(hg_output *out, hg_bytes text);

#endif
