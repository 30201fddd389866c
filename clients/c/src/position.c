/* The device's named position in the cluster. Advancing it confirms commands, and lets the cluster drop them.
 * It never moves the device's own place, except on a device whose flash is new, or whose place the cluster
 * has lost. */
#include "client.h"

void hg_position_tend(hg_client *c) {
    hg_reader *r = &c->reader;
    if ((r->made == 0 || r->owed) && !c->link.errands[HG_ERRAND_POSITION].active) {
        r->position_id = hg_reader_next_id(c);
        hg_errand_start(c, HG_ERRAND_POSITION, false);
    }
}

void hg_position_forget(hg_client *c) {
    c->reader.made = 0;
    hg_errand_stop(c, HG_ERRAND_POSITION);
    hg_errand_stop(c, HG_ERRAND_FETCH);
}

void hg_position_frame(const hg_client *c, hg_frame *frame) {
    const hg_reader *r = &c->reader;
    hg_position position = {
        .id = r->position_id, .name = c->position_name, .prefix = c->prefix, .made = HG_MADE_WHENEVER};
    if (r->made != 0) {
        position.made = r->made;
        position.place = r->place;
        position.withheld_after = r->withheld_after;
        position.withheld_through = r->withheld_through;
    }
    hg_encode_position(frame, &position);
}

void hg_position_take(hg_client *c, const hg_positioned *answer) {
    hg_reader *r = &c->reader;
    if (!c->link.errands[HG_ERRAND_POSITION].active || answer->id != r->position_id) {
        return;
    }
    bool opening = r->made == 0, ok = answer->result == HG_RESULT_OK;
    if (answer->result == HG_RESULT_RETRY_LATER) {
        hg_errand_refused(c, HG_ERRAND_POSITION);
        return;
    }
    hg_errand_stop(c, HG_ERRAND_POSITION);
    if (opening && ok && answer->made != 0 && answer->made != HG_MADE_WHENEVER) {
        r->made = answer->made;
        hg_reader_opened(c, &answer->place);
    } else if (!opening && ok) {
        r->owed = false;
        r->unsaved = true;
        r->withheld_after = r->withheld_through = 0;
    } else if (!opening && answer->result == HG_RESULT_NOT_FOUND) {
        hg_position_forget(c);
    } else if (!opening && answer->result == HG_RESULT_INVALID) {
        r->owed = false; /* the place is of a lost history, and a fetch will say where to go on */
        hg_reader_look(c);
    } else {
        hg_reader_refused(c, answer->result == HG_RESULT_FORBIDDEN ? HG_ERR_FORBIDDEN : HG_ERR_POSITION);
    }
}
